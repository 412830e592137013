# A rerun was refused for a handle or a work array beside cached input

Reports: found in the review of driver 7.

**How it showed.** A cached function read a file, and returned its data with an address or with declared scratch. The unchanged script was refused when it was run again.

**Cause.** The mark of a cached result covered all its numbers.

**Fix.** It leaves out declared scratch, and whole numbers as large as addresses.

**Test.** `test_a_rerun_is_not_refused_for_a_cached_handle_or_work_array` in `python/tests/test_reruns.py`.
