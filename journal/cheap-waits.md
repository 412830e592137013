# The cost of a checkpoint that a driver waits for

This shortcut was removed in commit 4a153bd1. Under [the one rule for files](one-rule-for-files.md), no driver waits to change an input.

## The problem

A driver that changes an input file first waits for a checkpoint, since the tasks that read the old
contents could not be repeated. That checkpoint writes only the fields that have changed. But its proof
read every pack again, the inherited ones too. A script that rewrote a 400-byte forcing file in each of
60 steps, beside 1.5 GiB that no step touched, read all three copies of that 60 times, and ran out of time.

## Options

1. **Call it saved with no proof.** This was [tried and undone](bugs/new-unproved-checkpoints-for-input-files.md):
   a checkpoint that is called saved must have had three sound copies at one moment.
2. **Trust a recent reading of the inherited packs, and call it saved.** That weakens the same promise.
3. **Read only what it wrote, and do not call it saved.** Chosen. The job rolls back to it, as to any
   provisional checkpoint, and the last one with the whole proof is kept and reported.

The shortcut applies only when the checkpoint inherits more than 16 MiB. Below
that the reading costs less than the syncs, and users see each such checkpoint as saved, as before. One
checkpoint in each interval still has the whole proof, so the reported one is no older than in a job
that changes no files.

The first rule also asked only that it inherit more than it wrote. An independent reading found that
three such waits could leave it sharing nothing with the saved checkpoint, so that a disk needed room
for three. Now all that is newer than the saved one is read, and may be a sixth of the whole at most.

## Measured

That script's 59 later waits took 12 s together, after a first checkpoint that cost 12 s. This was one
run of a debug build, on a host with a load of about 90 on 32 cores. In the controller's test, a holder
reads one pack in eight for each wait.
