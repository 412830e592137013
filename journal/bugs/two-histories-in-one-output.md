# Two histories of one job were mixed in its output

Found by an independent tester (a model), on backups and recoveries.

**How it showed.** A cluster's folder was put back from a copy, or the cluster was recovered a second time from the folders that the first recovery had given up. A job that had meanwhile run with another parameter finished with records of both runs. With an unchanged script, sound work was refused instead.

**Cause.** An output knows a job's history by the series of its drivers. Only a recovery began a series, and a new series took over the records of whichever had written last.

**Fix.** The first driver under each leader begins a series, and is told which came before it in that log. It goes on from the latest of those that the output knows. Records that one series publishes for an earlier one count for both, so that exports from before a failover still resume.

**Cost.** An output's manifest has one more entry for each leader under which a driver was started. A job whose records the other history has replaced fails, and says so.

**Test.** `python/tests/test_output_histories.py`, and `drivers_of_two_continuations_of_one_log_have_different_series_with_one_ancestor` in `crates/controller`.
