# A hang in which everybody is alive

## The problem

Every fault that we know of ends a process, silences it or breaks a connection, and the leader sees each
of those. A bug that loses a message does none of them. The job would hold its machines for ever, and only
`stencil why` would say so. We have not seen this happen; the simulator has to be told to cause it.

## The options

| Option | Why not |
|---|---|
| Roll back when nothing is committed for some time | A kernel may run for hours |
| Let a worker complain when it has waited long | It cannot know that its neighbour is in a long kernel |
| Ask once whether anybody is busy | Work hops from worker to worker, and each may be idle as it is asked |
| **Ask repeatedly, and compare counts** | Chosen. None of the others was built |

## How it works

When the job has waited 5 s for the same grant, fetch or replay, the leader probes every member, and again
every 5 s. So a job that advances sends nothing extra. Each answers whether a task is running or ready or a
checkpoint is being read, how many tasks and frames it has handled, and how much its links have yet to send.
If all answer, none is busy and nothing differs for eight rounds, the job has hung. That is 40 s, more than the longest
timeout of a connection, and about 50 s after the last progress. It was [twelve at first](bugs/wedged-link.md).

The hang is logged as an event that names the hindmost partition and what it waits for, and the job rolls
back. At first the third hang in one iteration failed the job. Now [the wait doubles instead](suspicion.md), since a very slow link looks the same.

A rollback would hide the bug from every test that compares answers. So the checker counts a `hung` event as a
broken promise, in the simulator and on real processes, unless the test itself lost the message.

## What is left

- A member that does not answer is not counted as idle, since a large grant may be ahead of the probe. A worker
  that is deadlocked inside is [restarted after a minute](bugs/deadlocked-worker.md).
- A kernel that never returns is no hang. The same probes [find it](stragglers.md#stuck-tasks).
- A link that is wedged for good, yet answers heartbeats, [puts one of its machines out](bugs/wedged-link.md). That machine is tried again every 16 minutes, at the cost of another hang.
- A failover starts the 50 s afresh, as it does the bound of promise 9.
