# A submitted job failed if its driver's refusal was not read in time

Reports: *unread refusal*, from [the seventeenth audit](../audits.md#the-seventeenth-audit). Commit c052d20 has the same wait.

**How it showed.** A driver moved to a node with another environment, and was refused while that node's disk hung. Its job failed, where it should have [moved on](new-driver-on-an-unlike-node.md). That breaks promises 40 and 47.

**Cause.** The leader knows a refusal only by the driver's last output. The node waited 2 s for that to end and to be written to its disk, and then reported the exit code with no output at all.
A program that the script had started in a session of its own, and that held the output open, had the same effect. So had 4 KiB of output after the refusal.

**Fix.** The last lines are kept where the pipe is read, so they do not wait for the disk. All that a driver printed is in the pipe once it has ended, so after the same wait the node takes what is left there, without blocking.
It also remembers the words of a refusal that later output has pushed out. Any other failure of a driver now has its last lines in these cases too.

A review then made scripts that only print those words. One was run again after it had succeeded, and appended its results twice. One that failed was restarted for ever.
So words that were pushed out count only after a failure, a job's first run is never repeated for them once the job has finished, and ten restarts for an older log without progress fail the job.

**Cost.** Each piece of a child's output is searched for two phrases. A script that prints a refusal and fails for another reason is still run a few times more, as if it had been refused.

**What remains** (*printed refusal*). If the script has been restarted, or the leader has changed, it can be run once more after its job has finished, also if it succeeds with those words in its last lines. That needs variables to lend.
Two short changes were weighed, and not tried. To ignore the words after an exit with 0 would report success, with no results, for a script that catches a true refusal.
To ignore them in a run that began before the job finished would fail a new driver whose predecessor has just finished it. A refusal needs a channel of its own to the node, which was not tried either.

**Test.** `test_a_submitted_drivers_refusal_is_known_whatever_becomes_of_its_output` and `test_a_submitted_script_that_only_prints_a_refusal_ends_as_it_would` in `python/tests/test_faults.py`.
