# A submitted job fails if its driver's refusal is not read in time (open)

Reports: *unread refusal*, from [the seventeenth audit](../audits.md#the-seventeenth-audit). Commit c052d20 has the same wait.

**How it showed.** A driver moved to a node with another environment, and was refused while that node's disk hung. Its job failed, where it should have [moved on](new-driver-on-an-unlike-node.md). That breaks promises 40 and 47.

**Cause.** The leader knows a refusal only by the driver's last output. The node waits 2 s for that to end and to be written to its disk, and then reports the exit code with no output at all.
A program that the script has started in a session of its own, and that holds the output open, has the same effect.

**Fix.** None was tried, for lack of time.

**Test.** `testing/known_issues/log/refusal_of_a_driver_is_not_read.py`, which uses such a program. It failed the job in three runs of three, and its control held in two of two.
