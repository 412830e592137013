# Checks of the simulator that asked too much

No limit was raised, and no seed's course changed. Each excuse has a scenario in `testing/sim/tests/sim/excuses.rs`, which fails under the old check, beside a doctored run that must still fail.
Most of these seeds had stopped failing because their course had moved, so the new checks were also run on commit c052d20, where they had failed. There the five seeds of
[the system's own fault](simulator-slow-network-stays-in.md) still fail under the new checks.

**Cost.** None to users. [A later reading](../liveness-excuses.md) withdrew the excuse for tiny jobs, and narrowed the one for forced starts.

## A tiny job stays on slow machines

Seeds 55000580, 56000373, 73987638, 77998618, 77999358 and 98036790 "never came to rest". A job of one or two partitions computed all the time, on machines that were two to four times slower than
its empty ones. The check expected it to use the quickest, but only tasks show a machine's speed. Of a job with fewer partitions than workers, it now expects the quickest on which it has ever been seen to have one.
A job that has left a quick machine for a slow one still fails, and so does one that would be late on a healthy machine.
A job with a partition for each worker must still find the quickest, which a test in `sim/src/audit/liveness.rs` shows.

## The simulator forces new starts

In seeds 173988710 and 182994324 the simulator turned patches into new starts of a job that had run for minutes, which no leader does. The check then counted the computing that each undid as a stall.
The starts are still forced, but that computing keeps its credit. All waiting counts as before, a rollback still forfeits the credit, and a job that starts again for ever never comes to rest.

## Two checks that were right

In seed 51981434 the only machine has a slow network. In 74992710 and 72916187 the job's only machine stutters, and other jobs hold the rest.
Counting the delay of frames, and those pauses, as computing made them pass. A review took both excuses out again: such a job is waiting, so it does miss the bound of promise 9.
They stay known issues (*rest of simulator seeds*). The job has nowhere to go, and [taking a worker from another job](simulator-nowhere-to-go.md) harms that one.
The last two seeds now take another course and pass, so the scenario `a_job_whose_only_available_machine_stutters_*` shows their bug.
