# A rollback left what tasks had changed among installed packages

**Found by** a review (by a model) of the folders that are not watched.

**How it showed.** A model that keeps a log or a tally beside its own modules, in `site-packages`, had its steps there twice after a rollback.

**Cause.** Those folders counted as software, and the preloaded library did not even report their paths.

**Fix.** A cluster's tasks report them, but for `.py` and `.so` files and `__pycache__`. Changes there are undone as those in `/usr/share` are.
To report only changes would have been cheaper. But a replay could then find a lost task's folder, and lose it at its first write, when the rollback comes to that file system.

**Cost.** One message for each look at a package's folder, as a worker imports. By `strace`, that is about 140 for NumPy and 730 for xarray, and none afterwards.

**Why caches stay out.** A task reads `~/.cache/tool/index`, and writes it with one more entry. If that is the model's tally, a rollback must put the old one back. If it is the index of a compiler's cache, which the user's other programs change too, doing so drops their entries, or damages a database that they have open.
The task makes the same calls in both cases, so only the folder's name can decide. The same holds for comparing inputs in unwatched places: `/etc/passwd` and a font cache rightly differ between machines and runs, and a task reads them just as it reads data.

**Tests.** `test_so_is_a_file_among_packages` in `python/tests/test_rollback_of_files.py`. Its case of a cache is expected to fail.
