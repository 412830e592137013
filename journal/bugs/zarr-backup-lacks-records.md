# A resume accepted a Zarr backup that lacked records

**Found by** an independent tester (a model), on backups.

**How it showed.** The store was copied while it grew, and a quarter of the finished output was NaN.

**Cause.** Only the manifest's count was trusted.

**Fix.** The manifest says how many files each record has, and a resume counts them. In earlier stores each field needs one.

**Cost.** A resume lists the folders of all earlier records.

**Test.** `test_a_backup_that_is_not_whole_is_refused_and_left_as_it_is` in `python/tests/test_resumed_outputs.py`.
