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

The first task of a replay that used a path put it back, until [that proved too late](bugs/rollback-left-drafts.md).
That had to include the folders and links that lead to the path. At first it did not: a replay could
not write in a folder that a later step had removed, and followed a link that one had changed.

## The costs

A file that grows in place is copied once for each checkpoint, unless its file system shares blocks.
Logs are not copied, but [cut back](undoing-appends.md). Copies lie in `.stencil-undo-JOB`, in the outermost
folder that the user can write, and workers delete them when the job ends. They stay while a failed
job can be retried, and [any worker of their node](breaking-files.md) deletes them afterwards.
An export holds no copies.

## A worker that wakes

The audit's seed 33201 gave a wrong answer. A machine was paused for six seconds, the job rolled back, and the
replay updated a C kernel's tally in a file. The old worker then woke, and updated it again before it had heard
from the leader. NumPy with that one update doubled gave all 633 lines of the wrong answer.

The first fix listed the store before each change, and refused it if a later attempt had left its name there. That left
three gaps, and `test_woken_workers.py` got a wrong answer or a false refusal from each: a file that was open or mapped already, or a pause
between the check and the call; a replay that had changed nothing yet; and a job that had ended, whose store was gone.
It also compared attempts' numbers, although a second `recover` from an older log can draw a lower one.

### Who may open a gate

[MPI ranks](mpi-files.md#fencing) make each change through a *gate*: a link to `/`, which the next attempt removes.
Their driver makes the folder for it, so no rank can make it again. Tasks may write on any file system, and nobody knows which beforehand.

| Option | Verdict |
|---|---|
| The driver makes the folder, as for MPI | It needs a folder that all machines share, and every job would pay for it |
| Keep a mark of each ended job | The marks could never be deleted, and a replay that only reads would have to write one |
| A lease from the leader | It trusts a clock, which a suspended machine stops, and a pause can still follow the check |
| Log each store, and have each new attempt close its gates | One question for each attempt would do, but it changes the log's format |
| Each task opens its own gate, and then asks the leader | Chosen. Only this was built |

### The rule

1. Before its first change on a file system, a task makes a gate with a random name. It then asks the leader whether its
   attempt is current, and a quorum confirms the answer. So a gate that is used was there before the next attempt began.
2. Before its first use of a file system, a task lists the other attempts' gates. If there are any, it asks the same
   question, and then removes them. Whoever is current after the listing may do so, so attempts need no order.
3. Every change goes through the gate: the kernel's, its programs', and those that copy and restore files.
4. A copy is marked while its file is being changed. Such a file is put back as a new one, so that an old descriptor or
   mapping reaches nothing. Any other is still rewritten in place, which keeps its hard links.

A task that has been told yes was still running rightly, so the replay comes to the same file system and closes its gate. One
question for each attempt would not do: a lost task could read the replay's files, and go on to a place that the replay never visits.

A task that is told no goes on with private copies. Failing its calls was the first plan. But a worker that survives a
rollback also has such tasks, and a kernel that does not check `fopen` would crash it, and cause the next rollback.
Restarting workers whose kernels had seen private copies was dropped for the same reason. Instead, kernels that a later
attempt already shares open the real logs, since they may keep them open.

A static program passes no gate. A lost task may not start one, and a task that declares its outputs holds a lock, for which
the replay waits. Restores had one lock for all attempts, which a paused worker would have held for ever. Each now has its own.

### The cost

These are microseconds to open a file, write a byte unless it reads, and close it, once in each task. Each is the median of 318 tasks,
in two runs of a development build with three local machines. The cores were idle, on a host at a load of about 100.

| Mode | Before | With the fence |
|---|---|---|
| `r` | 107, 126 | 116, 124 |
| `w` | 650, 706 | 2,029, 2,149 |
| `a` | 239, 320 | 1,621, 1,825 |

A worker's waiting tasks share one question, and the leader's questions share one round of its quorum. Such tasks wait while
there is no leader. No more than a few workers were tried. A task that uses no file runs no new code.

### A script that holds the file

Rule 4 made a new wrong answer. A script that had a task's file open went on reading the old file after such a rollback.

| Option | Verdict |
|---|---|
| Point the script's descriptors and mappings at the new file | It must tell a rollback's replacement from a kernel's own, and would change memory under other threads |
| Refuse once a held file has been replaced | The script would pass every trial, and fail in a long run |
| Refuse whenever the script holds a file that a task has just written | Chosen. Only this was built |

The driver waits for each launch that writes, and then compares the newly written paths with its descriptors and mappings. It collects
garbage before it refuses, since an object that the script has dropped may still hold its file. A file that is opened after its last change is safe, because a checkpoint is saved first.
At first only the driver's own process was checked, and a program that it had started still read the old file. To find those takes a search of all processes, so it is made once in each attempt.

### A job with no replay

If a job was cancelled or failed, nobody closed its paused worker's gates. In the test, that worker woke and overwrote all four files of the next job.

| Option | Verdict |
|---|---|
| The leader remembers the stores, and has a worker close them as the job ends | A failover forgets them. To replace the open files then could also lose what the user is writing to them |
| The next job closes them, as a replay would | Chosen. Only this was built |

Once in each attempt, a worker lists the stores beside its own and asks the leader about their attempts. It leaves those of unknown jobs, which may run on another cluster.
It closes the gates of attempts that are over, and notes each file that was being changed. Whoever deletes a store does the same first. A task replaces a noted file by a copy before it changes it.
One that only reads it does not, since the script may have an input open.

### What remains

- A task that was changing files when its job was cancelled or failed can finish [the writes that pass no check](bugs/late-write-to-an-open-file.md), unless a later job's task has come to that file system. That job must be on the same cluster, which must still list the old one.
  Nothing stops such a task's static program from opening a file by name.
- A log that the script or another program has open keeps its inode, so a woken task may add to it in the same ways.
- Owners and extended attributes are not put back. Nor is what a library does while it is loaded, or a file that a repeated set-up call has made and still has open.
- A call that has passed the gate cannot be stopped, such as one on its way to a file server. A client may also have the link in its cache, if it is paused just after the check. No network file system was tried.
