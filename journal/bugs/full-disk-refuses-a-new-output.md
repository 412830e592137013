# A disk that was full for a moment failed a job as it declared an output

**Found by** a review (by a model) of the fix that lets a running job wait for room.

**How it showed.** `job.output` and `output.flush` failed at once, although a `write` or the job's end would have waited a minute.

**Cause.** Only those two were repeated.

**Fix.** So is every flush, and the taking over of a store, which begins by looking at the folder afresh. A run that failed each of its syncs in turn, for Zarr and NetCDF, with and without an older output, always ended with the right record.

**Tests.** `test_a_new_output_waits_for_room` and `test_so_does_a_flush` in `python/tests/test_lost_records.py`.
