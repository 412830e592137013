# An output that one resume dropped and the next declared lost its records

**Found by** an independent tester (a model), on outputs.

**How it showed.** A script with `overwrite=True` ran in three allocations, with its daily output on, off and on. The third deleted the first's records, with no word.

**Cause.** The second export did not name that output, so it counted as another job's.

**Fix.** A resume is refused if a folder has records from before the export, by a job that the export descends from. Those jobs are the export's `ancestors`, since a job's first run has that job's identity.

Another tester (a model) found that this refused a run that had finished, and was then extended over two resumes, when its script overwrote `final.zarr` after its loop. That store was made after the export from which the run descends. So an ancestor's store may be overwritten if all its records follow that export, and the script opens it after its set-up. `python/tests/test_extended_runs.py` shows it.

**Cost.** To replace such a folder on purpose, move it away first.

**Test.** `test_a_dropped_output_is_not_overwritten_later` in `python/tests/test_resumed_outputs.py`.
