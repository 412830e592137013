# What the simulator's check of liveness may excuse

## The problem

[Two commits](bugs/simulator-checks-that-asked-too-much.md) eased the check after seeds had failed it. Each was read again, against `docs/promises.md` alone.

## A tiny job on a slow machine (c0e16c94)

This left the bound of 60 s alone. It lengthened the time in which a healed cluster must finish, by the slowness of the quickest machine that a job had *tried*.
So it excused a balanced job that stayed, up to four times slower, beside a quick machine of its own that it had never used. f0f2a551 limited that to jobs with fewer partitions than workers.
But the promise that the balancer relieves a busy worker has no such exception.

| Option | Verdict |
|---|---|
| Keep it, since only tasks show a machine's speed | That is the cause of the fault, and no excuse. A balancer that never tried a machine would earn the most time |
| Excuse only jobs with fewer partitions than machines | Narrower, and still not promised |
| Have the balancer try empty machines | Not built. It costs moves in every small job, and needs measurements of its own |
| **Expect a balanced job to use its quickest machine, as before** | Chosen |

Two of the six seeds, 56000373 and 98036790, fail again. The other four pass. A job of one partition shows the fault every time, and is the known issue `leader/tiny_job_stays_on_a_slow_machine`.
One part of the commit was stricter than what it replaced, and stays: a job that may not move gets no time for a slow machine that has held none of its partitions.

## Work that a new start undoes (954dc75b)

The checker takes back the credit for computing that a rollback undoes. From seed 100,000,000 on, the simulator turns patches into new starts, and this commit let the credit outlive those.
It knew them by the words "starts again" in an event. So in those seeds it also excused a new start that the leader chose itself, however much that undid. By reading, an event whose start did not take effect counted too.
We know of no seed that either gap hid, since simulated partitions are too small for a leader to choose a new start.

The simulator now notes the proposals that it has changed, and excuses one only if it ended its attempt. `work_that_a_leaders_own_new_start_undoes_is_a_stall` fails if every new start is excused.

Taking the whole commit back would be wrong. A forced start is a fault that the simulator injects, and the promise begins when faults have stopped.
The excuse is narrower than that, since all waiting still counts. Seeds 173988710 and 182994324 still pass.

## A wrong guess

Seed 111007566, which now stalls for 71 s, [was read](bugs/simulator-nowhere-to-go.md) as a leader's choice to start again. It is among the seeds whose starts are forced, and the event has the same words either way.
Its scenario, `leader/new_start_on_a_slow_network`, stalls for 102 s with a forced start, and keeps the bound with a plain patch.
A real leader would choose so only if sending the partitions took 1.5 times as long as the job had run.
