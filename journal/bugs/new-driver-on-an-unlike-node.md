# A submitted job failed if its driver moved to a node with another environment

Reports: driver on an unlike node. The rest of it, and *lent beside a secret*, are open.

**How it showed.** In [the fifteenth audit](../audits.md#the-fifteenth-audit), a driver's machine was cut off, its successor was refused, and the job failed. A script that was run again after its job had finished was refused too.

**Cause.** A kernel that may read any variable has the whole environment in its fingerprint, and a submitted driver has its node's. Leaving variables out gave a wrong answer in *rest of driver 33*.

**Fix.** The fingerprint stays. With such a kernel, a submitted driver ships a piece with the variables that it inherited, if the kernel carries them all, but for those that are sent only by name.
So the log holds no value that it did not hold before, and exports hold none. A driver that has caught up replaces the pieces of earlier ones.
If a driver has diverged on every machine, they are all tried once more with those variables. The record is compared in full, as before.
That is the last resort because a node's own variables may say where its files are: a job that went on with those still does. A retry is not given the earlier ones, since the nodes may have been changed for it.

**Cost.** The formats of the log and of messages change. A submitted job with such a kernel keeps a few kilobytes more.
If its driver strays for another reason, it is run twice as often before the job fails.

**What remains.** The job still fails if its kernels carry only variables that they name, and one of those differs; if the script changes or removes a variable that it inherited;
if only a later job of the script has such a kernel; if it is retried once its machine is lost; or if a kernel names a secret, or a variable of a process or a login, that differs (*rest of driver on an unlike node*).
Two wider designs were coded, and passed the test. One logged all of a node's variables when a driver opened its job, which would put secrets with plain names in the log of every submitted job.
The other passed on only the values that kernels had carried. By reading, a later kernel could then take a second variable from the new node, and the answer would be neither node's.

A third was merged for review, and undone. Its piece had the values that kernels had carried, the names of the other variables, and one keyed digest of their values. A node lent only if its own gave that digest.
That mended named variables, changed ones and later jobs. But a job that used to fail then gave neither node's answer, since a later kernel read `SHIFT_KEY`. With secrets in the digest too, it still did so with `SLURM_NODEID`.
A login's variables cannot be in the digest: `HOSTNAME` differs on any two real nodes, so nothing would be lent. A wrong answer is worse than the failure.
A retry has no right choice. One operator has changed a variable on the nodes so that the retry has the new value, and must not silently get the old. Another has only lost a machine. The log and the nodes are the same in both.

With a kernel that may read any variable, the fix above mixes in the same way (*lent beside a secret*): secrets and a login's variables stay the new node's.
An attempt also lent a keyed digest of each of those, and had a lent driver refuse a kernel that names one which differs. That made the wrong answer an error for `SHIFT_KEY` and for `SLURM_NODEID`.
But it failed a job that is right today, whose later kernel only checks that the variable is set (`--sound` in the script of that issue). And the answer stayed wrong if the script itself read the variable (`--in-script`). So it was not kept.
A job that only logs in with such a value, and one that computes with it, send the same up to the move. The first must go on with its new node's. The second must be refused, or have the old value, which the log must not hold if it is a secret.

A driver that skips to a restart point is not refused for other variables, so it keeps its node's, and [can give a wrong answer](new-state-on-an-unlike-node.md).

**Test.** `test_a_submitted_driver_that_moves_gets_the_variables_that_its_record_needs` in `python/tests/test_faults.py`.
