# The settings in a section of a package's dictionary stayed behind

Reports: new, from the review of the fix for [handles in tuples](new-handles-in-tuples.md).

**How it showed.** A package behind another ran `_options["solver"]["gain"] = gain` for the driver, and kernels silently used the default, as at c052d20.

**Cause.** Only a change to a private dictionary's own entries counted. A setter that also cleared a cache had been noticed by chance, until whole numbers within entries were taken for handles.

**Fix.** A change within an entry counts too, unless tasks change that dictionary, a set-up function uses it, or the setter may open something.

**Cost.** Such a dictionary is sent, with any handle that the driver has got from compiled code and stored in a section. That was already so for its own entries.

**What remains.** A change that is made by a helper or under another name (*settings by a helper*). Nothing tells that from a package that keeps its handles so, and no fix was tried.

**Test.** `test_but_the_settings_within_its_entries_travel` in `python/tests/test_installed.py`.
