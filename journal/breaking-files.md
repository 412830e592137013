# Trying to damage a file

A second model read [the library](preloaded-library.md) and [the undoing](undoing-files.md), and
looked for ways to lose a user's file. Most faults below were found by reading. Their tests pass now,
but the one attempt to run those on the earlier code timed out with no result.

## Rollbacks

| Fault | Mended rule |
|---|---|
| A file was rewritten in place even if a task had run `ln -f other file`, which destroyed `other`. | Only the same inode is rewritten in place. |
| After `mv in/a done/a`, a replay that listed `done` deleted the file. If the job then ended, its only copy went too. | Missing files are put back before anything is deleted, and an old name before a new one. |
| A replay overwrote what a person or another job had since written. | A copy bears the time that tasks left on its file. Any other version is first saved in `.stencil-kept-JOB`, with a warning. |
| A private folder came back readable by all. | Copies keep permissions. |
| An error of the disk or server counted as "absent", so a rollback removed the file. Copies were not synchronised. | Such an error refuses the task, and copies of files are synchronised. Neither has a test. |
| Under `stencil run`, a replay overwrote what the driver's program had written (reproduced). | The driver saves before it starts a program. |

Putting back all files at once would be simpler. It was rejected because it needs locks between
machines, which some file systems lack, and deletes outputs that a mended script never touches.
Refusing to overwrite another's version was rejected too: a loss of power can make a file look so.

## Copies of abandoned jobs

Only a job's own workers deleted its copies, and only those that they remembered. Now each node's
data folder links to them, and the leader tells every worker which jobs have ended for good. A list
of *live* jobs would be unsafe, since a deposed leader's is out of date. Deleting by age would break
a late `stencil retry`. A temporary cluster's keeper deletes all its copies.

## Audits and repeated set-up calls

- A script that runs `ln -s $PWD/out fort.10`, writes there and removes the link had its audit write
  the real file through a private link. The observer now follows such links itself.
- A set-up call that renamed a draft failed if the private copies lay on another file system.

## The library

- A signal handler that used a path between `connect` and `sendmsg` waited for an observer that was
  waiting for the interrupted message. Signals are now blocked there, and no call can be cancelled.
- `dlsym` ran at a function's first use, even in a signal handler. It now runs at the start.
- AddressSanitizer ends a program in which another library comes first. That check is now off.
- A file that was opened with `r+` and handed over by `posix_spawn` could be written unseen.

No memory error was found. A call needs about 20 KB of stack, which a small signal stack lacks.

## A driver that changes a task's file and dies

The driver states a change only at its next call. Stating it first is impossible for compiled code,
whose calls reach another thread. Comparing the file's time with the log's would mix two clocks. So a
task now reports the version that it left, and a new driver compares that before it looks. This costs
one more read of each written file of up to 256 MiB. At the very end of the record only reads are
compared, so that a script can again remove a file if it exists.

## Libraries that ctypes loads

They are code, and not inputs: a rebuilt one must take effect, and hosts are compared with the driver
anyway. The digest for that comparison still counted as a read, and no longer does.

## What the generated programs hid

A driver with compiled code saves after each writer, so a kill left nothing to undo. That held for
pytest's own process, and for nearly every generated job, whose driver calls Fortran. The tests of
replays now run as drivers without such code. Only one seed in twenty runs without remedies.

## 5,000 generated programs

One run took 17 minutes on an overloaded host. It preceded the rule for a renamed file's old name.

- All 4,750 programs with remedies matched, in 250 jobs. Two of those were first refused for a
  missing wait. The library noted every path that `strace` saw in all 5,000.
- Of 250 careless programs, 161 matched, 73 were refused and then mended, and **16 failed**.
- Ten were silently wrong. Nine had a killed driver: seeds 760, 1060, 1300, 2020, 2200, 2260, 2560,
  3460 and 4900. Only the first three were examined. The tenth is 1920. [All were mended later](trail-of-the-driver.md).
- Six failed loudly, with no remedy that the test knows. In 2740, 3200, 3480 and 3920 NetCDF raised
  an error, probably since tiles wrote one file at once. In 2500 a rerun was denied an overwrite.
  Seed 4060 was not examined.

## The cost to a task that uses no file

Callgrind counted 742 instructions for observing an empty native task, in a development build.
Reusing the last task's unused state left 618. Two locks and the thread's variables remain.
