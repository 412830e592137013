# A submitted job failed if its driver moved to a node with another environment

Reports: driver on an unlike node, and in part the rest of it.

**How it showed.** In [the fifteenth audit](../audits.md#the-fifteenth-audit), a driver's machine was cut off, its successor was refused, and the job failed. A script that was run again after its job had finished was refused too.

**Cause.** A kernel that may read any variable has the whole environment in its fingerprint, and a submitted driver has its node's. Leaving variables out gave a wrong answer in *rest of driver 33*.

**Fix.** The fingerprint stays. A submitted driver ships a piece with the inherited variables that its kernels have carried, so the log holds no value that it did not hold before, and exports hold none. A driver that has caught up replaces the pieces of earlier ones.
If a driver has diverged on every machine, they are all tried once more with those variables. The record is compared in full, as before.
That is the last resort because a node's own variables may say where its files are: a job that went on with those still does.

At first the piece was shipped only if one kernel carried all the variables that are sent unasked. So a job still failed if its kernels only named some, if one named a secret or a login's variable, if the script had changed one, or if the kernel was in a later job.
Now the piece also has the names of those that no kernel has carried, and one digest of their values. A node lends the rest only if its own give that digest, so the driver has exactly its earlier run's. A login's variables that no kernel has named stay the node's.
So did secrets, until a review showed that a job which used to fail then gave neither node's answer, since a later kernel read `SHIFT_KEY`. They are now in the digest too, unless a kernel has carried all that is sent unasked.
The digest is keyed with `client.access`, so the log confirms no guess at a value, and a holder of that file can run code on the nodes anyway. The piece names its submission, by which the leader finds it in a later job.

**Cost.** The formats of the log and of messages change. A submitted job whose kernels are sent any variable, as every native one is, keeps a few kilobytes more, and again for each kernel that names a new one.
If its driver strays for another reason, it is run twice as often before the job fails. A driver that is lent a folder's name may not find it on its new node, and then fails where it would have been refused.

**What remains** (*rest of driver on an unlike node*).

- The nodes also differ in a variable that no kernel has carried. One script never reads it, and should go on. Another reads it at a later step, and would then give an answer that is neither node's. Up to the move they send the same, so the second needs the old value.
  To log all of a node's variables was coded, and passed the test, but it would put secrets with plain names in the log of every submitted job.
- The job has just been retried. One operator has changed a variable on the nodes so that the retry has the new value, and must not silently get the old. Another has only lost a machine. The log and the nodes are the same in both.
- A library is sent each variable whose name occurs anywhere in its bytes, but only whole words are noted as missing. To take away all that the earlier node lacked was not tried: it would also take `LD_LIBRARY_PATH` or a secret from jobs that go on today.

A driver that is lent variables can still mix them with a login's variable of its new node, or with a secret if a kernel may read any (*lent beside a secret*). With such a kernel that was so before. With a login's variable and kernels that only name theirs, the job used to fail.
To hold those to the digest too was not tried: `HOSTNAME` and `SLURM_NODEID` differ on any two real nodes, so nothing would be lent. A script that only logs one should go on, one that computes with it later should not, and up to the move they send the same.

A driver that skips to a restart point is not refused for other variables, so it keeps its node's, and [can give a wrong answer](new-state-on-an-unlike-node.md).

**Test.** `test_a_submitted_driver_that_moves_gets_the_variables_that_its_record_needs` and `test_a_submitted_driver_gets_the_variables_that_its_kernels_have_carried` in `python/tests/test_faults.py`, and the test in `protocol/src/environment.rs`.
