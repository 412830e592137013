# A driver that had been replaced went on writing files

Found by an independent tester (a model), on drivers.

**How it showed.** It overwrote the final result with step 10's, and made a job give 440 for 600.

**Cause.** A driver learnt of its replacement only when it next waited for the job.

**Fix.** Drivers are [fenced](../fencing-drivers.md).

**Cost.** One question to a quorum before the first change on each file system, which waits up to ten seconds for a leader. Then one look at a link for each change.

**Test.** `python/tests/test_replaced_drivers.py`.
