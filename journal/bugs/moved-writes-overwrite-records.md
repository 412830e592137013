# A resume with fewer writes overwrote earlier records

**Found by** an independent tester (a model), on labelled data.

**How it showed.** It was a tester's lead. A script with no `State` moved some of its early writes to a new output, and the record's check could not tell.

**Cause.** The resumed driver counts records by its own calls, and nothing compared that count with the store.

**Fix.** The resume is refused if the store's next record is the exported job's, from before the export.

**Cost.** None.

**Test.** `test_fewer_writes_before_the_export_overwrite_no_record` in `python/tests/test_resumed_outputs.py`.
