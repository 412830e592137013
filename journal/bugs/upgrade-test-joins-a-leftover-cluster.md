# The upgrade test joins a cluster that a killed run left up

**Who found it.** A model, while it looked for the cause of another failure of `test_upgrades.py`, which is described last.

**How it showed.** After a run of that test was killed, the next one failed, four times in four: a driver's folder had vanished, a job had already been retried, or the folder could not be made.

**Cause.** The stored cluster has a fixed folder and fixed ports. The lock on them ends with the test's process, but the cluster does not.
The next run replaced the folder under the live cluster, and `stencil up` found that running already.

**Fix.** The fixture runs `stencil down` once it has the lock. It costs one command.

**Test.** None is automatic. A shortened copy of the test was killed at four moments, and run again after each.

**Not explained.** Once, on a loaded machine, an output of a job of 2c8e4fa showed the records 3 and 5, and not all five, after that job had given the right answer.
The stored outputs of the submitted job and the failed job hold just those two, so a leftover cluster may be the cause. But none of the four failures above looked like it,
and 16 runs under load did not repeat it. Nor did 230 jobs on that stored cluster whose processes were paused at random, or 39 of an independent tester (a model). Reading the code showed no way for a job to finish before its records are shown. The assertion now names the job and its state.
