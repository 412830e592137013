# Runs that descend from one job mixed their records

Reports: saved 16.

**How it showed.** A trial was resumed from an early export, and then the first run from a late one. It finished with four of the trial's records. Two jobs from one export also shared a workspace, and both failed.

**Cause.** Any record that was shown was trusted, and all descendants of a job had one identity.

**Fix.** The manifest says how many of the first records are each job's, and an export names its job. A resumed job takes the rest from that job's files in the workspace, and is refused if they are gone. Of two jobs at once, the later has the store.

Digests in the export were the other option. But restart points are made far ahead of the records, and a new field or value would stop old exports from loading. The counts are exact with no hash: a record is only ever counted for a job after that job's own files were moved there or compared byte for byte, and it only ever changes after a withdrawal, which lowers every count in the same rename. After `stencil recover` the undone history keeps a count of its own, and the job's falls to where it goes on. A job that finishes also counts for others the records that they have left unpublished, if its own are the same. The counts do not notice shards that someone else edits, and a count that has fallen does not rise if a third run restores the same bytes.

**Cost.** An export's description has one more field, `author`. The manifest grows by about 100 bytes at each resume.

**Test.** `test_a_run_does_not_take_a_trials_records_for_its_own`, `test_of_two_jobs_from_one_export_*`, `test_a_copy_that_lacks_records_*`, `test_a_job_that_repeats_anothers_unpublished_*` and `test_a_record_that_was_being_moved_outlasts_a_trial`, in `python/tests/test_output_owners.py`.
