# Notice is enough

## The problem

SIGTERM killed a node, so a preemption with 30 s of notice cost a rollback of 17.6 s. A drain by hand was too slow as well:
with 2.4 GB on the machine it took 38.5 s during a save, and 14.2 s just after one, since saves and repairs kept their even pace.

## The options

| Question | Option | Verdict |
|---|---|---|
| Who asks | The node runs `stencil drain` | Not built. That drain outlasts a restart, can be refused, and is judged one machine at a time. Each node would also poll the whole status |
| | **The node says that it is leaving, and the leader logs all such machines at once** | Chosen. The drain ends with that run of the node |
| Too few machines stay | Wait for a replacement | Not built. Stopping a cluster would then take minutes |
| | **Stop once the others have taken what they can** | Chosen. With none staying, that is at once. A job that cannot move [now saves first](sharing.md) |
| The pending save | Give it up, and begin one without the machine | Not built. Under steady notices nothing would be saved |
| | **Finish it at full speed** | Chosen |
| Lifting throttles | A new deadline for each transfer | Not built. It must find every save and repair, also those that begin later |
| | **Each heartbeat lifts all of a process's throttles for the failure timeout** | Chosen. Nothing must be undone if the leader dies |
| Slurm | Drain on the TERM that begins a grace | Not built. All nodes get it, so they would stop before the export |
| | **A node that starts with TERM ignored keeps ignoring it** | Chosen, and the script already did that |

## Measurements

Six machines on one host, and one worker of 2.4 GB. The stores were in memory, since the host's disk was nearly full, and its 32 cores had a load average of 75 to 105.
The figures from before were taken on a disk, so the two columns are not like for like. Each is one run.

| | Before | Now | The job stood for |
|---|---|---|---|
| `stencil drain`, just as a save begins | 38.5 s | 10.6 s | 3.3 s |
| `stencil drain`, just after a save | 14.2 s | 2.5 s | 1.5 s |
| SIGTERM to one of two durable machines, just as a save begins | A rollback | 15.6 s, and another run of over 15 s | 3.8 s |
| The same, with priorities given back | | 13.7 s | |

Nearly all of the time is the pending save, which one thread sends. A disk must take up to twice the state within the notice, so one of 250 MB/s would miss 15 s, by arithmetic.
With 16 MiB a machine, three of thirty left in 0.5 s, in one patch and with no rollback. SIGTERM to the other 27 then stopped them in 0.3 s.
A tenth of a large cluster has not been measured at full size.

## Wrong guesses

We took the pace to be the only throttle, and missed 15 s twice. The threads that save also give way to other programs, and so got a fraction of a core on that host.
They then took their priority back during a drain, where the system allowed it, and [now never lower it](cheap-saves.md#priority). One run on a busy host does not show how much that gains.

The node first passed the order to hurry like a ping, which the worker answered. The node tells the time by those answers, so a paused kernel would have been given up three times too soon.
