# A closed dataset of SciPy ended a resumable loop

**Who found it.** An independent tester (a model), from reading the code.

**How it showed.** `job.steps` raised an error if the same file was open again.

**Cause.** `netcdf_file` has no `closed`, so it was taken to be open, and was flushed.

**Fix.** Its underlying file is asked.

**Test.** `test_a_closed_dataset_is_not_flushed` in `python/tests/test_ordinary_loops.py`.
