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

- **Names.** Each call that changes a name takes its path through a link to `/` that belongs to the attempt, its *gate*.
  A rollback removes the link, so the check and the change are one call.
- **Open files.** A rollback replaces each file that was being written by a copy, so late writes reach a file with
  no name. It mends the file in place only if all its writers ran on this machine and have ended.

The rollback is fenced in the same ways, since its worker can be paused too.

Gates and periods are ordered by their attempts' numbers. At first those were the job's own, but each `stencil recover` adds a random amount to them. So a second recovery
from the same log could draw a lower one, and the job failed. The store now lists the attempts, and numbers each above the one before. An attempt takes the first free
place only if the leader then says that it is current. Otherwise a lost attempt that had not yet touched the store could put itself last.

### Requests that arrive late

The gate alone was not enough. An NFS client follows a path itself, and then sends the handles of the folders. If its machine is cut off,
it repeats that request until the network returns. A late removal or rename would then hit the replay's file, and a late `O_TRUNC` would empty it.

| Option | Verdict |
|---|---|
| Wait before the rollback | No wait is long enough |
| Note each call before it is sent, and fail the job if a lost rank has one open | A pause at the wrong moment would end the job |
| Have the stale rank report a call that returns after its gate has closed | Its machine may die first, and the replay may have read the damage |
| Have every request name a folder that the rollback removes | Chosen. The server itself refuses the request |

That folder is the attempt's *stage*. A removal is a rename into it, and a rename is two. A new file is linked out of it. A length or a mode
changes through a descriptor, after the rank is noted as a writer, so the rollback gives the name to a copy. Even a call that is bound to fail
is never sent, since it might succeed later: the rank works out its error from what it can read.

A file that was made in the stage would inherit the stage's group, access list and Lustre stripes. So it begins as a hidden draft in its own
folder, and passes through the stage to its name. That first step cannot be fenced, and may leave an empty draft. Nor can `chmod` of an older
folder, since its request names only that folder, and a rollback cannot replace a folder that others use. Neither touches a file.

No NFS server was at hand. The test stops a process with `ptrace` at each of its requests in turn, opens the folders that the request names,
and makes the call with those descriptors after the rollback. It does the same to a rollback, after the next attempt's replay.

## Resuming an export

A resumed job first had a store of its own. It undid the old job's changes if the notes were still there, and else refused files whose times were after the export.
So an export was useless once its job had saved again, a missing output went unnoticed, and an export could not be resumed a second time.

| Option | Verdict |
|---|---|
| Copy the outputs into each export | Each export would cost all the output so far |
| Keep every period | A model that rewrites its restart file would keep every version |
| Keep one period for each export, and merge the later ones into it | Chosen. It holds at most the files as they were then, and an append still costs nothing |

A resumed job now carries on in the same store, with attempts that outrank all earlier ones, so a resume is a rollback. The rule about times is gone.
The driver asks the leader for its exports and its saved checkpoint, and marks those in the store. Nothing is dropped without its mark, so a driver that is late costs only room.
An export that is under way may be of an older checkpoint than the saved one, so meanwhile the mark stays at the last export.

At each save a rank lists the versions of the paths that it has changed. Those lists are merged too, and a resume compares them with the files before it undoes anything.
They could not be a part of the images, since a rank that has ended has none. A resume without the store is refused, since it could not tell which files are later ones.

A rollback can give a name to a copy, while an export's period still holds the old file, which the lost attempt has changed. The first remedy was to rewrite
the export's notes so that they spoke of the copy. No test failed with that switched off, and it was deleted: a rank overwrites only blocks that it has kept,
so it is enough that the export inherits those. The seeded test now also exports, kills the merging, and twice resumes an old export. It found that a
change between a save and the next epoch, as a signal handler could make, was noted in the period that had ended.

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
