# Some settings neither reached a kernel nor ended with a task (narrowed)

Reports: *unsent settings* and *lasting settings*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** Kernels gave other answers than plain Python, with exit code 0, after the driver had set NumPy's `formatter` or its symbol for masked items, pandas' `display.precision`, the locale, the first weekday, the limit of `csv` or on an integer's digits,
or a name in `builtins` that the kernel read with `getattr`. A task's change to any of those but the formatter lasted into other kernels' tasks. Both broke promise 64.

**Cause.** Only what `LIBRARIES` lists, in `_capture/settings.py`, was sent and put back. That keeps NumPy's printing options only if they are numbers or strings, and leaves out pandas' `display` options.
The standard library counts among `KNOWN_PACKAGES`, so its variables are not followed as other packages' are.

**Fix.** `_capture/preferences.py` lists settings that have known defaults. The driver sends those that differ, outside the fingerprint, and a host gives each kernel those and the defaults of the rest, and puts them back after each task.
What a module sets as a task imports it stays, as before, since no later task would set it again. To see that, a host wraps the function of `importlib` that runs a module. Looking for a setter's name in the new modules was tried first, and let a task's own change last.
A formatter is unpickled when it is first called. A machine that lacks the locale refuses only a kernel whose names or formats show that it uses one. A changed builtin that a kernel names is captured like its other data.

**Review.** The first version broke four kinds of script that had been right, and these are mended. A connection or a library that `job.setup` put in `builtins` was replaced by the driver's.
A host read pandas' options while another thread was still importing it. The user's own `calendar.py` was taken for Python's. A notebook that first imported pandas in its loop lost its restart points.
The wrapper in `importlib` also hid a compiled importer from the comparison of packages, which now looks past it.
If two set-up functions put integers under one name, and the script went back to the first, kernels saw the second. Only the last now counts as each process's own.
And a process that was set up while the script had another value there lost its own for good.
A set-up function that skips its work if its own builtin exists found the driver's there, and skipped it in every host. Such a builtin now arrives only after the set-up functions, so they cannot read the script's value of it, as before the fix.

The fix also lost a setting that a cached function or a package made only on its first call (*setting made once*). Now, when a task has changed one, the host looks for its setter in the kernel's code (`_hosting/setters.py`).
If uncached code names it, the change ends with the task. If only cached functions and their helpers do, it stays for that snapshot, which owns the cache, and other kernels do not see it.
If none of the user's code does, the fix is undone, and the change stays in the process as it did before. That bug was the lesser: a script that it harms gets another answer than plain Python's if the change ends, too.
At first a package's value was also kept with the snapshot, where it outranked what the package set later for another kernel. It now is only if it replaces the driver's.

**Cost.** About 3 microseconds for each Python task, and 0.4 for each launch, on a busy host. A loop that changes one of these settings now counts as carrying state.
A script that has changed one may be told, on resuming an earlier export or in another terminal, that a kernel captures other data. Fingerprints are as they were, unless a kernel names a changed builtin.
Data that `job.setup` or a package puts in `builtins` now counts as captured, so a kernel that changes it must declare it as scratch. A kernel fails if it uses a formatter that cannot be pickled, even only to print.

**What remains.**

- *Edited setting* has [its own entry](new-edited-setting.md).
- *Rest of unsent settings.* Of two kernels that call a function by a computed name, on a machine that lacks the locale, one reads the locale and must be refused, and the other must run. Their code is the same, and the C library does not say when its locale is read.
  Wrapping Python's functions that read it, on a host that lacks the locale, was tried and undone. It caught computed names, `locale.str` and `calendar.month`, but a snapshot that was loaded before the wrapping kept the bare functions, and a sound kernel then silently found `strftime is time.strftime` false.
  Counting the calls of packages too refused `pd.to_datetime(["2020-01-01"])`, which is right in any locale: pandas reads the months' names to guess a format, with the very calls by which another package prints them.
  A computed format `n`, and compiled code, read the locale inside the C library, where no such function is called. Sending the locale's own files was not tried, since their format belongs to one version of that library.
- *Lasting settings.* A kernel calls a package, which sets the first weekday and a private variable of its own. A kernel that reaches the setter by a computed name counts as a package.
  If the variable only notes the call, promise 64 needs the setting to end with the task. If it stops later calls from making the setting, their answers need it to stay. After the task a host sees the same two changes.
  A new process after each such task would serve both, but would take a kernel that sets something in every task from microseconds to most of a second. That was not tried.
- *Setting made once.* The same two cases apply where uncached code names the setter too, if only to read the setting. NumPy's precision and the rest of `LIBRARIES` have always ended with the task, and names in `builtins` now do.
  Keeping those for cached functions was not tried, since scripts that are right today may rely on their ending. Emptying the cache instead would reload its data, and reopen its files, in every task.
  **Two forms are regressions of this fix.** Commit 907e83f9 gives the right answer for a name that a cached function or a package puts in `builtins`, and for a setter that uncached code names too. NumPy's precision and formatter are wrong there as well.
  The fix stays, because without it every kernel misses these settings of the driver, and every kernel's own change reaches other tasks.
- *Mixed builtin.* Each process keeps its own of a whole object that a set-up function has put in `builtins`, if any part of it cannot be sent. So it misses the driver's later changes to the other parts, as it did before the fix.
  This is no regression: commit 907e83f9 gives the same wrong answer with a library or a connection in the object, and also with neither.
  Sending those alone was not tried: it was found late, and needs the object to be merged with the process's own. `builtin_that_holds_a_library.py` shows it.
  With `later`, a second set-up function misses the script's change to a builtin of the first, as at 907e83f9. Sending the value before the set-up functions was tried, and made them skip their work (see above).

**Test.** `python/tests/test_preferences.py`. `testing/known_issues/driver/rest_of_unsent_settings.py` shows what remains, with `locale`, `once` and `lasting`.
