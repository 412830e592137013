# Faults that leave everything up

## The problem

The first version noticed what died or fell silent for 3 s, and nothing else. An outside review found four ways to stall it.

| Fault | First version |
|---|---|
| A kernel's process freezes in a 10 ms task | Still waiting after 150 s |
| One machine of five runs a tenth of the time | The job stays at 0.11 of its speed |
| One link is down for 30 s | Two rollbacks, and a healthy machine is excluded for 120 s |
| A daemon keeps killing a worker for its memory | The job rolls back for ever |

Each has an innocent twin: a long kernel, a noisy neighbour, a congested link, an operator's kill. So for each we looked for evidence
that the twin cannot produce, and where there is none, for a rule whose mistakes cost a bounded amount. The alternatives below were
rejected by reasoning and were not built. The time limits are in `controller/src/leader/tolerances.rs`.

## Stuck tasks

A process that a signal has stopped is direct evidence. The node sees it in `/proc`, and restarts the worker after the failure timeout.

Any other stuck task looks exactly like one that is long for the first time.

| Option | Verdict |
|---|---|
| Run a second copy elsewhere | A task writes its fields in place, so its inputs are gone |
| Restart only tasks that use no CPU | A deadlock may spin, and a sound task may sleep on I/O |
| A timeout that users declare | They would learn of it after the first lost night |
| **A limit from the kernel's history, which grows twentyfold with each doubt** | Chosen. Every task that ends gets the time to do so |

The leader already [probes](hangs.md) a job that is not advancing, so it ages the tasks that the answers list. Workers need no clock
for this, a job that advances pays nothing, and the simulator runs the real rule. The limit is the longest task so far times four,
not a multiple of the mean, so one long step teaches it for good. Restarts are counted by the leader alone, so a failover can cost
one more.

## Machines that stutter

The shared machines that we measure on lose up to 45% of their CPU, and a checkpoint loads them for up to a minute. Task times
and idle time show both just as they show a stutter. So we count only time in which a machine did not run at all.

- A worker's timer thread reports when it oversleeps by a heartbeat or more, less the time that Linux says it waited for a CPU.
- The leader counts long gaps in a machine's messages, at a discount. That covers a network that comes and goes.
- The median machine's loss is subtracted, and the rest must show in each of three windows of 6 s.

*A wrong guess.* We expected workers' reports to fill the gaps of a node that pauses by itself. They are too rare, and the simulator
evicted a sound machine. The leader now pings a worker as soon as its node misses a heartbeat.

Eviction is a patch, so nothing is undone. But the machine must first finish its grants at its own pace, which one seed showed to take
minutes. So the job rolls back once that wait has cost as much as a rollback would.

That alone broke the bound of promise 9 in [the sixth audit](audits.md#the-sixth-audit), since the cost of a rollback grows with the unsaved work. So the job
also rolls back once it has lost four failure timeouts (12 s) with no iteration committed, beside the time to move the machine's state at 100 MB/s. Detection
takes up to 18 s, and the two together make the aim of 30 s. Only time in which the machine was stalled counts, so a steady machine is never given up on,
and a drain is not judged at all. The price is that a job with long iterations may undo more work than waiting would have cost.

Emulated (waiting tasks, five stand-in machines), on a host at load 90 to 130, three runs each: `bench/stragglers.py`, and
`bench/results/stragglers.jsonl`. Speed is a share of that before the fault. Without the machine, 0.8 is the most possible.

| Stopped : running | Evicted after | Speed | Back after healing | Rollbacks |
|---|---|---|---|---|
| 1.8 s : 0.2 s, first version | never | 0.10 to 0.13 | | 0 |
| 1.8 s : 0.2 s | 15.1 to 15.2 s | 0.71 to 0.83 | 7.9 to 8.0 s | 0 |
| 1 s : 1 s | 17.1 s | 0.77 to 0.83 | 7.3 to 8.1 s | 0 |
| 0.3 s : 1.7 s | never | 0.83 to 0.87 | | 0 |
| 45 ms : 55 ms | never | 0.71 to 0.80 | | 0 |

## Broken links

Links now [reconnect](reconnecting-links.md), so one that breaks has been unusable for 16 s, and the first break quarantines a machine.
The leader waits 1.5 s for the other breaks of the same fault, since they show which end is at fault. The quarantine has no fixed
length. Workers at both ends open test connections each second, and the machine returns when those have worked for 2 s. A second
quarantine asks for 30 s, and each further one for twice as much, which bounds the cost of a link that keeps failing.

Measured in the same way, with nftables on the links to one worker.

| Fault | First version | Now |
|---|---|---|
| Down for 30 s | 2 rollbacks, by 8.7 s. The machine was not back 20 s after healing | 1 rollback, after 18.1 to 18.3 s. Back after 3.2 to 4.3 s |
| Connections reset for 1 s | 2 rollbacks, and the machine excluded | No rollback |
| 50 kB/s and a fifth of packets lost, for 45 s | 0 or 1 rollbacks | No rollback. The job crawls meanwhile, as before |

The price is that a link which is really dead stalls the job for 18 s, where it used to be 9 s. At real size a needless rollback
costs more than that.

## Kills for memory

A daemon's kill leaves no trace in the system's counters. The node therefore samples the private memory of each worker and its
children at every ping. A kill counts if the machine was nearly out of memory, or if tasks had added 128 MiB and were still adding. Growth while
no task runs is left out, since reading a checkpoint looks like it. A leak kills a different task each time, so six such kills from one
checkpoint also fail the job. An operator who kills a worker six times running, each time just as it fills its fields, would be
mistaken for that; the job keeps its checkpoint and can be retried.

## Liveness as a check

The checker requires a new commit every 60 s from a job that is due. Time in which the job computes is not counted, unless a rollback
undoes it, so a job that rolls back for ever fails as surely as one that waits. Two planted bugs, which give right answers in the
end, show that it can fail (`testing/sim/planted-bugs.sh`). It found these.

| Found | Fix |
|---|---|
| A queued job waited two minutes for a quarantined machine, with the cluster idle | A quarantine ends when a job cannot do without the machine |
| A task that was stuck at a rollback kept its core for ever, unseen | Workers go on listing tasks of earlier attempts |
| Two kernels with one name shared a history, and a task was never judged | Histories go by id |
| A task was never judged when launches had ended out of order | The history keeps the earliest two launches |
| A stuttering machine took minutes to leave | The rollback above |
| A link that was down for 14 s of every 15 slowed a job to a crawl | Outages [share one allowance](reconnecting-links.md#links-that-are-mostly-down) |

## What is left

- Pauses shorter than a heartbeat are left to the balancer, however many there are.
- A task that is stuck in its kernel's first two launches [takes ten minutes](bugs/hangs-7-stuck-in-a-first-launch.md).
- A stuck task from an earlier attempt is found only when the job stalls. Until then its worker has one core fewer.
- None of this has been tuned on separate machines.
