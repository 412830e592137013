# A core that caught up on a launch with numbers alone repeated its line in a log

Found by CI, after launches that read their partition's number were made to run in every partition.

**How it showed.** Eight partitions each wrote one line, and the log held nine or ten, in a third of the runs on a busy host.

**Cause.** A core that had missed such a call made it again before its next task, in that task's partition, with the real log.

**Fix.** A worker remembers the calls that read their partition's number and set nothing. A core that repeats one gets a private log.

A call that also sets something repeated its line too, as a model showed with two libraries that share a third. What matters is not whether it sets something, but whether it keeps its log open, since later lines would then go to the private file.
So the worker asks that. It remembers such a call only for the partition that made it, since another may be the one that keeps a log.

**What remains.** After a move, the new worker repeats a line. It learns whether the call keeps its log only by making it, and a private log that stayed open would lose lines, which is worse.

**Test.** `test_a_call_that_sets_nothing_runs_in_every_partition`, in `python/tests/test_sound_libraries.py`, and `python/tests/test_lines_of_set_up_calls.py`.

**Since then,** the call in every partition has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition). The repeated line did not go with it. A worker now remembers each partition in which it has made a call that left no log open, whatever that call has read (`test_although_a_copy_has_missed_it`).

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
