# A second `flush` showed nothing

Reports: saved 29.

**How it showed.** Writing `zarr.json` failed once. Another `flush` returned at once, and the job finished without the record.

**Cause.** The count of published records rose before the write. A failure to drop a predecessor's later records was hidden too.

**Fix.** The manifest in memory changes only after the one on disk. The background thread tries again. Later records are dropped before the job finishes, so a failure to do that fails the job.

**Test.** `test_a_second_flush_shows_what_the_first_could_not` and `test_a_job_that_cannot_drop_anothers_later_records_fails`, in `python/tests/test_output_owners.py`.
