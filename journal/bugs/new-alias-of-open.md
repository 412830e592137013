# A file that was opened through another name for `open` was not flushed

Reports: new, from the work on [cached properties](new-stale-cached-property.md).

**How it showed.** Under Python 3.13, a script said `opener = open`, and a kernel kept a file that it had opened so. The lines of finished tasks stayed in its buffer, so a host that was killed lost them.

**Cause.** Hosts replace `open` in `builtins` and `io`, to learn of such files. From Python 3.12, a captured `open` is pickled as `_io.open`.

**Fix.** Hosts replace that too.

**Cost.** A host's imports pass through the same wrapper.

**Test.** `test_also_if_open_has_another_name` in `python/tests/test_open_files.py`. It failed only under newer Pythons, so `make test-newer-python` now runs that file.
