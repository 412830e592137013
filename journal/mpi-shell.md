# A rank traces its shell commands

## The problem

NEMO runs `chmod` and `which` after its last step, and FESOM2 runs `mkdir -p` before its first. Either ended the rank. A child inherits [the filter](mpi-files.md) that traps a rank's
calls, but a new program has no handler for the trap, so it would die at the first file that its loader opens. A command's changes must also be undone and fenced as the rank's are.

## Options

| Option | Verdict |
|---|---|
| Return an error from `system` | It is enough for NEMO, but FESOM2 needs its folder |
| Interpret `mkdir`, `chmod`, `cp` and a few more in the library | Each model would need one more, and each would be a second version of a standard tool |
| The worker runs the command with the tasks' preloaded library | That keeps files in another store, by other rules, and does not see static programs |
| The worker runs it, and the rank answers seccomp's notifications | It needs Linux 5.9, and a way to pass the rank's descriptors, environment and limits |
| The rank forks, and traces the command with `ptrace` | Chosen, and the only one built |

The rank stops each process before each system call. If the call takes a path, the rank makes it in the process's place, with the very code that serves its own calls. To open a file, the process
then opens the rank's descriptor in `/proc`, which changes nothing. Before a write, the rank keeps the file's old bytes, and notes the process as a writer. So rollbacks, resumes and fencing needed no change.

The process's remaining calls must pass the inherited filter. It lets a call through if its sixth argument is a fixed random number, which the tracer puts there and takes away again, also from each new child.
The four calls that use that argument answer as a kernel or a file system without them would. We first planned to act on the filter's signal and run the call again, but a stop before the call needs no second attempt.

## What real tools needed

- `mv FILE FOLDER` first renames the file onto the folder, and expects `EEXIST`. The rank had refused that as the rename of a folder.
- `touch` and `cp -p` set times through a descriptor. A rollback already gives a written file its old time, so that is now treated as a write.
- `sed -i` and `cp -p` set the owner that the file already has, and an access list. The first succeeds, and the second is told that the file system has none.
- `dash` reads NEMO's `which gnuplot &> /dev/null` as a command in the background. The rank waits for all descendants, which also keeps results from depending on timing.
- A process that is killed from outside would give the model an error that a run without faults does not see. So the rank then kills itself, which costs a rollback. It does not if the command has sent such a signal, as `timeout` does.

## What is left

`popen` and `fork` are still refused, since the rank would have to trace while it computes. A write in place keeps the whole file, not only the blocks that change. A command's reads are checked in a replay as the rank's are, but what it does beyond files is repeated.
