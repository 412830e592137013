# The last record before an export was in neither output

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Each allocation named its own output. A monthly mean that was committed a week before the export appeared in none.

**Cause.** A record was shown only after the next `write`, and a new store does not load the old one's staging field.

**Fix.** The driver shows a record once its launch is committed and its files are on disk. A resume completes the exported job's outputs that it does not declare, unless a driver still holds their lock. If only the export has the record, the resume is refused. See [the design](../showing-the-last-record.md).

**Cost.** A fifth writer in one process waits for the disk at this record, and not at the next. Earlier exports do not say where their outputs are, so those are not completed.

**Test.** `test_a_resume_into_new_outputs_completes_those_of_a_killed_driver` in `python/tests/test_resumed_outputs.py`.
