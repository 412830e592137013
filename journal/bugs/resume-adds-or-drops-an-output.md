# With no `State`, a resume could not add or drop an output

**Found by** an independent tester (a model), on labelled data. Adding is fixed. **Dropping is still refused.**

**How it showed.** The resume ended with "its launches make another number of values".

**Cause.** Each `write` reduces a checksum of its fields, so that a replay which differs fails the job. The export's record counts those among the script's own values.

**Fix.** A new output makes no checksums before the export, if the script also has all the exported ones. Its label tells later exports so. Otherwise it stands in for a dropped one, as before.

**Why dropping is open.** The record does not say which of a block's values are checksums, so the script's own cannot be picked out. Marking them changes the record's format, and was not tried.
Without checksums, only the writers' notes would notice a replay that differs, and only at the next `write`. That would trade a safeguard for a refusal that does no harm.

**Cost.** None.

**Tests.** `test_a_script_with_no_state_may_add_an_output`, and `test_it_may_drop_one`, which is expected to fail, in `python/tests/test_resumed_outputs.py`.
