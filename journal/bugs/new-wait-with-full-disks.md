# A wait for input files does not return while every disk is full

Reports: full disks.

**How it shows.** Every store is full, and the driver calls `job.wait()` after a kernel that reads a file. It is told why it waits, and goes on once a disk has room.

**Cause.** The file may change after that wait, so the work that read it [is saved first](driver-2-input-files-read-again.md).

**Why it has no fix.** Take one script, whose kernel adds a large file to a field, and which then waits, says so, and goes on. No disk has room for the field or for the file.

- In one run nobody touches the file. Full disks must not stop a job, so the wait must return.
- In the other, another program replaces the file once the script has spoken, as [rule 5](../../docs/kernel-contract.md) allows, and the workers' machines then lose power. The job must still give the right answer.
  Neither the old file nor the field is left, so the wait must not have returned.

The runs are alike until the wait returns. A copy in memory does not outlast the power, and holding back the script's own writes does not hold back another program.
To notice the change and fail would let a power cut end a sound job. A wait loses nothing, so we wait.

**Tried.** We let the wait return once checkpoints kept failing. The known issue's case then held.
But when another program then replaced the file, and one worker was killed, the job gave 200 for 101, with exit code 0. So we undid it.

**Test.** `saved/wait_blocks_while_every_disk_is_full` among the known issues.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
