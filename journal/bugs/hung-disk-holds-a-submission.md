# A submission that went to a node with a hung disk never started

**Found by** an independent tester (a model), who froze one data disk of five.

**How it showed.** The job stayed queued beside idle workers.

**Cause.** The node waited with no limit to write the driver's folder, and the leader moves a driver only on the node's word or its silence.

**Fix.** After 15 s the node reports a fault of its machine, as for a full disk, and the driver goes to another. Writes of such folders take turns, so that one which was given up cannot overwrite a later run's files.

**Test.** `python/tests/test_hung_disks.py`.
