# A tile that changes cores takes 2.6 times as long

## The problem

With one short task for each core, Stencil took 1.4 to 1.9 times as long as MPI. We knew that the controllers and the driver, which share the CPUs, cost about half of the
difference. We had put that down to the 0.3 of a core that they use.

A trace of every task showed more. The figures are real, from the `0.1ms` case of `bench/mpi/compare.py` on a quiet host, with one worker of eight cores.

| | Controllers on other CPUs | Controllers on the same CPUs |
|---|---|---|
| Tasks that ran on another core than their tile's last | 1% | **26%** |
| Microseconds in the kernel, on the same core | 85 | 91 |
| Microseconds in the kernel, after a change of cores | 209 | 235 |

The other processes wake about 3,500 times a second, for some 70 µs each time. A task was left for its own idle core for only 8 µs, so whenever that core was
displaced, another took the task. The thief's own tile then went to the first core. Two tiles lost their caches, and all eight waited for them.

## The options

| Option | Result |
|---|---|
| Wait longer in the same loop | Worse at 0.1 ms: 336 µs a step against 277. A core that waited for another's task did not see its own become ready |
| **Call cores by name, and wait as long as a change would cost** | Chosen; see below |
| `SCHED_BATCH` for controllers, nodes and the driver, so that they never displace a running task | From 7% worse to 22% better on top of that, and mostly 0 to 6% better. It would delay heartbeats, so it was not kept |
| `SCHED_IDLE` for them, or a slice of 100 ms for the cores | Nothing beyond the noise, on a busy host |
| Start each large buffer at another line of its page | The rival's kernel took 1.3 times as long with its fields 64 KiB apart as with staggered ones. But under Stencil it gained nothing: 188, 171 and 170 µs against 172, 185 and 163. It is in the commit "Stagger large buffers, so that a kernel's fields do not share cache sets" |
| The holder of the lock hands tasks to idle cores | Not built. By the trace it might save a tenth of the solver's round, but a task could be handed to a core that has lost its CPU |

The engine now publishes which idle cores have a task waiting (`worker/src/runtime/calls.rs`), and only those come to the lock. Another idle core takes the task after 8 µs, plus
a nanosecond for every four bytes of an average partition. If a worker holds over 16 MiB for each core, nothing stays in the cache anyway, and the wait is 8 µs as before.
So the main job, whose costly tasks must not wait, is unaffected.

## What it gained

One job changed its rule every half second or so, with runs of MPI in between. These are medians of five to seven turns, in microseconds a step, on a quiet host.
Every column has the new calls; the first has the old wait.

| | Wait 8 µs | 10 bytes a nanosecond | 2.5 bytes a nanosecond | Controllers elsewhere | MPI |
|---|---|---|---|---|---|
| 1 x 8, 0.1 ms | 316 | 245 | 244 | 191 | 170 |
| 1 x 8, 0.4 ms | 850 | 645 | 527 | 478 | 474 |
| 4 x 2, 0.1 ms | 309 | 284 | 279 | 235 | 222 |
| 4 x 2, 0.4 ms | 817 | 636 | 653 | 536 | 525 |
| 1 x 8, solver | 309 | 271 | 275 | 265 | 185 |
| 4 x 2, solver | 422 | 399 | 406 | 383 | 297 |

The rule that was kept lies between the two rates. Changes of core fell to 2% of tasks or fewer. In three alternating runs on 2 x 8 cores, the ocean benchmark's efficiency was 0.915-0.919 before
and 0.913-0.921 after. The ring lost up to a point: 0.828-0.846 against 0.821-0.834 with 65 µs tasks, and 0.862-0.875 against 0.859-0.867 with 150 µs ones.

## What is left

- **With the controllers elsewhere, advection takes 1.0 to 1.1 of MPI's time.** The remainder is the controllers' own time, since every tile waits whenever one core is displaced.
  About a third of it is spent with no job running, in timers and heartbeats.
- **The solver waits for the engine's lock.** When a sum is known, one core walks eight partitions in 9 µs, and the cores then take their tasks one after another in 12 more. That happens three times a round.
- **That cost seems to grow with the cores.** The ocean example at one degree took 27 ms a step on 8 cores and 44 on 32, where MPI took 17 and 9. We suspected slow wake-ups, and were wrong:
  cores that never rested gave 43, waking two at a time 43, and cores that always stayed awake 42. Those are single runs, and a second set was spoilt by the host. The 45 tiles
  make about 2,500 solver tasks a step, so the time fits a serial cost of over 10 µs a task. We have no profile of that. A remedy needs more than one lock for each worker.
- A Python task on a core that is not pinned still costs over 100 µs around a long kernel, presumably because the worker's thread must be woken on another CPU. No remedy has been measured.

## Under the engine without a lock

`0.1ms` then took 2.6 times as long as MPI, or about 340 µs a step. We suspected the Python driver, and were wrong. It takes 14 to 39 µs of CPU a step, and had issued its last step when an eighth of the run or less was over.

The new engine has two ways around the wait above, and we suspect those. An idle core borrows at once from any core that is not idle and awake, even one that is only handing in its task.
And a task that a change of cores has stretched beyond 200 µs counts as long, so that its core goes on to take the tasks of others.

The commit "Try three rules that keep short tasks on their cores" can add the cost of a change to either limit, for all partitions or only for tight ones. It has a script that compares them.
These are two alternating runs of a development build, with a load of 110 to 160 on 32 cores.

| | As it is | Both limits raised, for tight partitions |
|---|---|---|
| Tasks that changed cores | 45%, 48% | 27%, 23% |
| Microseconds of a median task | 255, 228 | 234, 173 |
| Microseconds a step | 1,051, 806 | 1,309, 1,049 |

On so busy a host the rule loses, presumably because a core that has lost its CPU is waited for longer. It has not been timed on a quiet one, which is the case that it is for, so it was not kept.
