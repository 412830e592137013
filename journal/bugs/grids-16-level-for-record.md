# `read(at=)` took a level for the record

Reports: grids 16.

**How it showed.** With as many months as levels, and another field that had an axis `time`, `at=3` read level 3 of every month.

**Cause.** The record's axis was the first that no field of the grid had.

**Fix.** It is one that this field lacks, and without which the lengths fit. Of several, one that is called time is taken. If the leading one is known only from another field, the read is refused.

**Test.** `test_a_level_is_not_taken_for_the_record` in `python/tests/test_labels.py`.
