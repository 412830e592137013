# Two tests failed once each, for no known cause (open)

Found by runs of CI.

**No more records.** `test_means_outlive_a_worker_a_leader_a_driver_and_their_cluster` timed out on an idle host, as an ordinary account, while it waited for records after an export. The job could not have ended by then, so its second driver had died, or the job stood.
A developer (a model) ran about 290 cycles of kill, rerun and export, and about 310 deaths of drivers at random moments, and did not see it again. The test now fails as soon as its driver ends, and shows that driver's errors and the cluster's status.

**An export that printed nothing.** At a load over 300, `stencil export --json` exited with 0 and no output in a test of `test_restart.py`. Every path of that command prints or fails, by reading, and 160 repeats were sound.
