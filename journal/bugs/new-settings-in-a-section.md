# The settings in a section of a package's dictionary stay behind (open)

Reports: new, from the review of the fix for [handles in tuples](new-handles-in-tuples.md).

**How it showed.** A package behind another ran `_options["solver"]["gain"] = gain` for the driver, and kernels silently used the default, as at c052d20.

**Cause.** Only a change to a private dictionary's own entries counts. A setter that also cleared a cache had been noticed by chance, until whole numbers within entries were taken for handles.

**Why it is open.** A fix was tried twice, and undone. It sent a dictionary that the driver may change within an entry, and then only one without whole numbers. That missed any settings with an order or a count among them. It still sent the driver's own temporary paths, and flags that say a library is ready, so scripts that had been right got wrong answers. Nothing tells such entries from settings.

**Test.** `testing/known_issues/driver/settings_changed_by_a_helper.py`, also with `direct`. `test_nor_does_a_flag_within_them_travel` in `python/tests/test_installed.py` guards against that fix.
