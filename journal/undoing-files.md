# A replay starts from the files of its checkpoint

## The problem

A kernel added 1 to a sum in a NetCDF file. After a kill, the replay added to what the lost attempt
had left, and an earlier prototype's script got 7 for 4.

## The options

- **Refuse updates in place.** Adding a record to a NetCDF file is one, and so is most of what
  Fortran writes, since it opens a file without emptying it.
- **Save a checkpoint after each launch that writes.** A kill between the write and the checkpoint
  still repeats the update.
- **Keep copies in the checkpoint, or on the worker's disk.** The first sends whole files through the
  network, and the second loses them with the machine.
- **Copy a file on its own file system,** before its first change after each checkpoint. Every machine
  that sees the file sees the copy. This was chosen. The others were not built or timed.

The first task of a replay that uses a path puts it back, so no process needs a list of all paths.
That must include the folders and links that lead to the path. At first it did not: a replay could
not write in a folder that a later step had removed, and followed a link that one had changed.

## The costs

A file that grows in place is copied once for each checkpoint, unless its file system shares blocks.
Logs are not copied, so their lines can repeat. Copies lie in `.stencil-undo-JOB`, in the outermost
folder that the user can write, and workers delete them when the job ends. They stay while a failed
job can be retried, and [any worker of their node](breaking-files.md) deletes them afterwards.
An export holds no copies.

## A worker that wakes

The audit's seed 33201 gave a wrong answer. A machine was paused for six seconds, the job rolled back, and the
replay updated a C kernel's tally in a file. The old worker then woke, and updated it again before it had heard
from the leader. NumPy with that one update doubled gave all 633 lines of the wrong answer.

The contract excuses a paused worker that finishes a write. But nothing stopped one from beginning new writes, in
that task or in the next ones. Now each change first lists the store, and is refused if a later attempt has left
its name there. The check is repeated after a copy, since syncing that takes most of such a task's time.

The record does not say where the worker was paused, so this may not have saved that run. A pause between the
check and the file's closing still lets a write through. [MPI ranks](mpi-files.md) have a fence with no such gap,
which needs every path to go through a link, and open files to be replaced by copies. Kernels should get the same.

An independent check found two more gaps. A worker that wakes after the job has ended finds no store, and overwrote a
finished result in a test. And nothing stops it until the replay has touched that file system. It also noted, by reading, that a second
`recover` from an older log can draw a lower attempt, whose changes are then refused with advice about disk space.
A lease would close both gaps: each change would wait until its worker had lately heard from the leader. That is not built.
