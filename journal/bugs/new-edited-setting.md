# A rerun with an edited formatter or weekday mixed two runs (narrowed)

Report: *edited setting*, from the review of [the fix that sends these settings](new-unsent-settings.md).

**How it showed.** A driver was killed, and its script's first weekday was edited. The rerun was accepted, and its answer was that of neither script.

**Cause.** These settings are in no fingerprint. An unchanged script can take a width from its terminal or a locale from its login, and must not be refused for that.

**Fix.** The job keeps marks, in `_shipping/edited_preferences.py`: of each of the user's source files, and of each kernel's settings with the iteration in which it first had them.
A rerun is refused if a file has been edited and a launch that it repeats has other settings. Exports hold no marks, so the record needs no version, and they resume as before.
As with other code and settings, a driver that has skipped to a restart point is not compared.

**Cost.** A job reads each of the user's source files once, and keeps two marks of at most 64 bytes for each file and for each kernel's settings.
A script that takes a setting from its terminal or login is refused if both that and a source file have changed, other than in comments and blank lines. Restoring either lets it go on.
An edit to one of these settings is refused even if it was meant only for what the driver prints, as one to NumPy's precision is.

**Review.** The first version took a comment for an edit, and so refused a sound rerun from another login. Its look at every module also loaded those of a `LazyLoader`, which could fail a first launch. Both are mended, and a module that is still lazy at that launch, or has a class of its own, is not compared.

**What remains.**

- A value from outside the source. One unchanged script reads a width from its terminal, and its rerun must be accepted. Another reads it from a file that was edited, and must be refused. Both have the same source as before, and pass another integer to pandas.
  Cells of a notebook are outside too, since they are in no file.
- An edit that removes a change made after the kernel's first launch, or puts it off beyond the repeated steps. The rerun then shows no setting that the job has not seen.
  Putting in the fingerprint how many sets of settings a kernel has had was tried. It refused that edit, but also an unchanged script that sets the terminal's width in its loop, since that is a change only in a terminal that is not 80 columns wide.
- Only a kernel's first 256 sets of settings are compared, so that a formatter which changes at each step does not fill the job with marks.

**Test.** `python/tests/test_edited_preferences.py`. `testing/known_issues/driver/rest_of_unsent_settings.py` shows what remains, with `outside`, `edit` and `many`.
