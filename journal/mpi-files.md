# Ranks' files are undone by blocks

## The problem

After a rollback, a rank's memory is from the checkpoint and its files are from later. With a prototype that
only cut open files back, MITgcm aborted in five runs of five. Several ranks may write one file, and a rank of
the lost attempt may be alive, and wake at any instruction.

## Seeing the changes

Tasks' files are seen by a [preloaded library](preloaded-library.md), and [copied whole](undoing-files.md)
before they change. The plan was to use both for ranks. But Fortran and NetCDF open outputs for reading and
writing, so an append looks like an update, and would cost a copy of the file after each checkpoint. To tell
them apart one must see each write, and `fwrite` reaches the kernel through no function that can be replaced.

| Option | Verdict |
|---|---|
| The preloaded library | It cannot see writes |
| Hold writes back until a checkpoint is saved | Ranks read each other's files |
| `ptrace`, or seccomp's notifications to the worker | Two switches of process for each write, and the second needs a newer kernel |
| A seccomp filter that raises a signal in the rank | Chosen. It sees the calls of every library, and can refuse one by name |

Only the last was built. Its price is that a rank can start no program, since the filter is inherited and its
handler is not. The versions of inputs, the exemptions and the place of the hidden folder are shared with tasks.

## Undoing them

A log of steps for each rank would need one order across machines. Instead, the first rank to touch a name or a
block of 1 MiB notes what was there. `symlink` and `link` fail if the name exists, which decides who was first.
A hard link keeps a file that is removed or renamed, and an append needs only the old length.

A new period of notes was at first to begin when a worker learnt of a checkpoint. Nothing assures that all
workers learn of one that is abandoned, and ranks in different periods would note each other's changes as
originals. So a save makes the period's folder, and each rank looks for the newest at its first use of a file in an epoch.

## Fencing

A check before each write would not do, since a rank can be paused between the check and the write.

- **Names.** Each call that changes a name takes its path through a link to `/` that belongs to the attempt.
  A rollback removes the link, so the check and the change are one call.
- **Open files.** A rollback replaces each file that was being written by a copy, so late writes reach a file with
  no name. It mends the file in place only if all its writers ran on this machine and have ended.

The rollback is fenced in the same ways, since its worker can be paused too. A call that has already passed the
link, such as a rename on its way to a file server, cannot be stopped. No network file system was tried.

## The costs

These are microseconds of CPU time in three runs of a debug build, on ext4, with 32 cores at a load of about 90.

| Operation | Plain | In a rank |
|---|---|---|
| Append 100 bytes | 0.8 to 0.9 | 5.9 to 6.1 |
| Open and close an input | 2.0 to 2.6 | 29 to 36 |
| Create and write a small file | 30 to 45 | 204 to 403 |

Emptying an old file copies it, once in a period. Syncing 2,000 new files paused a save for 515, 923 and 747 ms.
Starting to write them all before the first sync made that 368, 312 and 297 ms.

## Evidence, and what failed

A seeded test has three ranks make random changes, some to the same files at once. It moves them, abandons
checkpoints, and kills, pauses or leaves running both ranks and rollbacks. Stale ranks go on with other changes
than the replay's. Each result that a rank sees, and the files after each rollback, must be as with plain processes.

- It found that a rollback took a file for the folder that had had its name, and that `chmod` of a looping link ended the rank.
- Then 500 further seeds passed.
- Five bugs were planted, such as no copy for a live writer and a gate left open. The first seed caught each.
- Reading found one more. A rollback that was killed while it deleted its notes would have been run again from the rest
  of them. Now making the new attempt's first period commits it.

A Fortran program of four ranks used OpenBLAS, classic NetCDF, NetCDF-4, a scratch file, a log and one shared file of
direct access. On four local machines, through five killed workers and four pauses of 9 s, its seven files had
the same bytes as under `--reference`.
