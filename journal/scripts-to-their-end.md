# Carrying what is submitted to its end

A submitted script that is killed after its job [is run again from the record](bugs/log-10-script-killed-after-its-job.md). Two cases were
left out, and lost whatever they had yet to write. Both were known from the way that fix was made. `python/tests/test_submitted_commands.py` has them.

## A whole command

It was not run again because it may begin with `rm -rf out`, and only Python's audit hook could refuse that. The preloaded library
now sees the calls of any dynamically linked program, so the reason had gone.

| Option | Verdict |
|---|---|
| Run it again unguarded | It destroys a finished output |
| Guard it in the node | The leader would have to send the job's results with each start, and the node would learn about files. Not built |
| Refuse any change to an existing file, as for a script | `python model.py > log` would fail. Not built |
| **Start the rerun under `stencil guard`, which refuses only what would destroy the job's results** | Chosen. A first run pays nothing |

The driver marks a file when it opens the job, and again when it leaves it. In between it protects the results itself. Afterwards the command may move or remove them, as in its first run.

One sequence would still give a wrong answer: `rm -rf out; model; add 273 to out`, killed after the addition. It is safe to run twice only because it clears
the output, and the guard has prevented that. So what was spared may not be changed in place afterwards. That command fails, with its output whole.
A script had the same gap, so both now use one rule (`crates/client/src/job/files/spared.rs`). A spared file may be written anew, but not updated, nor replaced once it has been read.

## A fetch that no disk takes

The answer is then only in the driver and the workers. The job stayed open for that reason, but had to finish when the script opened another, which needs its workers.

| Option | Verdict |
|---|---|
| Make the next job wait for a disk | A script that would have finished stands still, for data that can be computed again |
| Keep the answer in the controllers | Their memory has no such room |
| Finish the job, and bring it back as `stencil retry` does | That takes back an outcome that clients have seen |
| **Park the job: free its workers, and keep its checkpoint and history until the script has exited** | Chosen |

A parked job is a suspended one whose last statement is committed, so it needs no new phase. Only its driver is told that it has finished. It ends when the script's exit is logged.
A rerun wakes it, and it repeats its work from the last checkpoint up to the fetch. Earlier logs must be applied as they were, so parking needs an entry of its own, which the leader logs once for each submitted job.
