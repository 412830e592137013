# The settings in a section of a package's dictionary stayed behind

Reports: new, from the review of the fix for [handles in tuples](new-handles-in-tuples.md).

**How it showed.** A package behind another ran `_options["solver"]["gain"] = gain` for the driver, and kernels silently used the default, as at c052d20.

**Cause.** Only a change to a private dictionary's own entries counted. A setter that also cleared a cache had been noticed by chance, until whole numbers within entries were taken for handles.

**Fix.** A change within an entry counts too, unless tasks change that dictionary, a set-up function uses it, the setter may open something, or the dictionary holds a whole number.
At first it could hold one. Hosts then got the handles that the driver had made in a section, through another name for it, and gave wrong answers where c052d20 had given right ones.

**Cost.** Such a dictionary is sent.

**What remains.** A change that is made by a helper or under another name (*settings by a helper*). Nothing tells that from a package that keeps its handles so, and no fix was tried. So does a change within a dictionary that holds a whole number, such as an order, which cannot be told from a handle.

**Test.** `test_but_the_settings_within_its_entries_travel` and `test_and_the_handles_within_them_do_not`, in `python/tests/test_installed.py`.
