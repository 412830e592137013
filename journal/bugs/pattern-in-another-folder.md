# A forcing's pattern was matched in another folder

**Found by** an independent tester (a model), on labelled data.

**How it showed.** In `run[1]`, it read the files of `run1`.

**Cause.** The working folder became part of the pattern.

**Fix.** It is only the root of the search.

**Cost.** None.

**Test.** `test_the_working_folder_is_no_pattern` in `python/tests/test_times.py`.
