# Fewer wake-ups for each commit

## The problem

A step whose value the driver reads took 6.5 ms, against a target of 2.5. It needs two commits of the log: one for its block, and one for its value.
The round trips and syncs of those should take about 1.4 ms on loopback. In a profile of such a job the log's threads had 29% of all samples, and their commonest function was the switch from one thread to another.
Three controllers and three nodes were given a CPU 262 times in each step.

## What changed

No rule of the log changed, and nothing is told any sooner than it is durable.

| Before | Now |
|---|---|
| The log had two threads, and most of its short tasks woke the other one in vain | It has one |
| The listener's thread watched the log's incoming sockets, and then woke the log | The log's thread watches them |
| Each turn went from the listener's thread to a pool and back, even on a follower | The controller has a thread, which hands back only what is to be sent |
| A witness received on its node's thread, and synced in a pool | One thread receives, syncs and answers |

These are single runs of a development build, on a host with a load of 180 on 32 cores, so only the counts and CPU times mean anything. They come from `schedstat`,
for three controllers and three machines, and 300 steps of one launch whose sum a Python driver reads. The four changes were not measured apart.

| | Before | After |
|---|---|---|
| Controllers: turns on a CPU in a step, and milliseconds of CPU | 212, 15.1 | 94, 11.8 |
| Nodes: the same | 50, 3.0 | 31, 2.6 |
| Controllers and nodes of an idle job: turns a second, and milliseconds | 2,484, 122 | 1,266, 129 |

[Later timings](after-tiles-and-vectors.md) show no clear gain or cost, though this change was not timed alone.

## What it costs elsewhere

These runs alternated, with the same builds and a load of 150 to 260. The first three rows are from `stencil bench control`.

| | Before | After |
|---|---|---|
| Iterations a second with 200 workers | 2,784, 2,893 | 2,751, 2,806 |
| The leader's cores for that | 0.48, 0.46 | **0.59, 0.51** |
| Iterations a second with 1,200 workers | 345, 432 | 360, 359 |
| Seconds to upload 288 MB, in which no leader changed | 7.8, 6.1 | 6.7, 6.6 |

So a leader of many workers may use more CPU. We infer that its turns are smaller, since one now begins with the first report that has been read.

## What was not built

- **Turns on the thread of the sockets.** That would save four more hand-overs in a step. But at 1,200 workers the encryption and the turns need a core each, and a long turn would keep new members of the log from connecting.
- **Granting a block while it is being logged.** That would take one of the two commits out of the step, and the target probably needs it. A worker would then run orders that no log has, which gives up the first invariant in `ARCHITECTURE.md`.
- **Telling a value before it is logged.** If the leader, a worker and the driver died together, a kernel that is not deterministic could then give another.
