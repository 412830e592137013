# One leader for 12,000 machines

**The problem.** An independent tester (a model) took a production leader through ten times the first user's cluster, with stand-ins for the machines.
A failover cost 57 s of CPU, and with ghost zones one move sent 95 MB at 1,200 workers. That rig is now `stencil bench scale`.

**Method.** Every figure of the rig is emulated: it is thread CPU time, with no sockets or disks. The host had 32 cores and a load of 40 to 250, which
makes times vary by up to half. "Before" is ca02626e, one run, with 12,000 machines, 240,000 partitions and four fields. Other work on saves and grants landed
between the two sets of runs, so a gain is credited to a change only where a profile showed its cost. [The present figures](../docs/performance.md#the-leader-at-scale-emulated) are not repeated here.

## What each change gained

| Change | Before | After |
|---|---|---|
| A greeting reviews the spread of copies only if its machine is late, or the first that some loss would spare. The marks of folders are indexed | Failover: 40.9 s. The review was about three quarters of the greetings' time in a profile, and the scan of marks most of the rest | 1.8 s |
| A turn sends at most 512 ranks their shares | A rollback's longest turn: 1,364 and 1,457 ms | 250 to 445 ms, most of which is the log entry itself |
| A turn takes at most 256 messages, and not 4,096 | Not measured. At 0.1 ms a greeting, a full turn would take 0.4 s | 40 ms in a failover |
| After a repair, the saved checkpoint's risks are walked only if some loss would spare some machine | Draining 120: a turn of 1,291 ms. The walks were 1.9 s of that run | 133 to 178 ms. Bundles of fields landed meanwhile |
| The leader's heartbeats slow by one period for each 2,000 machines, up to five times | 120,000 messages a second | 72,000 |
| A probe keeps the halos that have come in a set | A task 6 s late beside 120,000 links: 22 and 41 s (the tester's runs, real processes) | 6.8 and 7.0 s |
| A fetch looks only at the tiles near its slice | One cell of 240,000 tiles: 2 s of the driver's CPU (the tester's run) | 0.01 s. It still copies the list of partitions once |

The tester's fix for greetings reviewed the spread once a turn. That leaves it stale within the turn, in which a checkpoint can be acknowledged, so the review is now skipped only when it could not spare another machine.

**Heartbeats.** Scaling both timeouts with the cluster would find a lost machine after 10 s and not 3. Slowing only nodes' heartbeats would pass the 400 ms after which the leader pings a
machine's workers, and so add messages. So only the leader's own are slower, and each says when the next is due. The price is that nodes of 8,000 or more machines suspect a silent leader after 1.4 s and not 0.6 s.
Nothing changes below 2,000 machines. The gain was not measured on real sockets.

## Ghost zones

Every rank was sent every tile's owner after each patch and upload. A rank needs only the tiles on which its plan depends.

**A wrong guess** was that those lie within the zone's depth in cells, which is a tile or two. A copy computes one rectangle, so the hollow of an L-shaped region fills in by a tile at each launch.
The reach is therefore one link for each launch, and one more. A test of the planner gives it wrong owners beyond that, and finds the same plan.

| Option | Outcome |
|---|---|
| Send each rank near a patch its whole neighbourhood again | Not built. A scattered move of 300 would reach about three times as many ranks at 12,000 workers as at 1,200 |
| Have copies ask owners for cells | Not built. Planning would wait for the network |
| A short order to all ranks after each patch | Not built. Its few bytes for each rank would be most of the patch |
| **Send the changed tiles to the ranks near them, and have the rest notice the new epoch** | Chosen |

| Ghost zones of four launches, one run each | Before, 1,200 workers | After, 1,200 | After, 12,000 |
|---|---|---|---|
| Moving 300: MB of patches and owners | 94.7 | 0.21 | 0.31 |
| Its CPU in a follower, ms | 4 | 12 | 17 |
| A rollback: MB | 95.7 | 2.2 | 23 |
| Its longest turn, ms | 346 | 100 | 943 |

With zones of 16 launches the move takes 1.0 and 1.8 MB, and the start of 12,000 workers one turn of 3.5 s. Neighbourhoods are computed as the log is applied, so followers now pay for them too.

## Huge halos

Six partitions in a ring read both neighbours' arrays of 64 MiB, on three workers of two cores. A worker has 128 MiB of state and reads 256 MiB.
Stale halos of arrays are now freed when their field is written, a halo for the same worker is cut straight into shared memory, and a core keeps no buffer of over 16 MiB.
Together those took the peak from 1,477 and 1,462 MiB to 1,065, 1,179, 1,083 and 1,199. A step took 365 and 387 ms before, and 462 to 594 ms after, under a higher load and with no more CPU time, so a cost is not ruled out.
Readers on one worker still have a copy each, and admission does not count halos.

## What stands in the way

- **The start** is one entry of the log, in which every controller lays out all partitions. Two thirds of it is that search. It would have to be planned on another thread and logged.
- **A rollback** builds every partition's routes in one entry. They would have to be built as each rank is admitted.
- **A large drain** looks again at every pack of the drained machines at each heartbeat. Draining 360 of 3,600 machines cost 8.3 s before and 4.6 s after, but 1,200 of 12,000 cost 41 s, with a turn of 3.6 s.
  Half of that was a scan of the pending save's holders for each drained machine, which is now a set. The next run also cost 41 s, with a turn of 2.1 s, but other work had landed, and it lasted through a whole save, which alone costs 26 s.
- **Names.** Maps are keyed by machines' names, which are strings on the heap. Comparing them was 27% of the first profile. An inline string would change a stored type's listing, and was not measured. Hashing only the set of drained machines gained nothing in that large drain (40.1 s against 39.8).
- **The test of growth** counts allocated bytes and messages, so it misses a scan that allocates nothing.

## Forty fields

"Before" is b5f54848, and the changes landed together in d0731d53. The rig had 12,000 machines and 40 fields. Each figure is one run on a host with a load of 35 to 60, and some were under a profiler.
The runs did not alternate. A quieter host gave 927 ms for the save before the changes, so the gains are uncertain by up to half. All still miss 250 ms.

| Longest turn | Change | Before, ms | After, ms |
|---|---|---|---|
| A save | Relayed grants share one list of entries, and late ones are repeated to 2,048 ranks in a turn | 1,661 and 2,120 | 894 and 656 |
| A save | The proof groups its packs in hash tables, as well | | 569 |
| The loss of a machine | The same changes to grants | 1,313 and 800 | 339 and 421 |
| The start, with zones of 16 launches | Tiles' owners are computed once for all ranks | 2,874 | 1,969 |
| The start | None | 815 to 990 | The same |
| Draining 1,200 after a save | The inventory's drained machines are a hash set | 629, and 18.5 s of CPU | 615, and 13.1 s |

**Tried and dropped.** Inline machine names took a save from 37.4 to 34.2 s of CPU, which is within the noise. A bound on the actions of a turn gained nothing.
Skipping repeats before a direct grant would have removed the check that direct grants leave no gap.

**What is left,** by profile:

- A save's entry in the log takes about 260 ms to begin the manifest, 280 ms to encode and 100 ms to count. The proof's walks take about 400 ms. Each would have to be spread over turns.
- The start is four fifths placement's search, as above.
- A drain takes about 250 ms to adopt the plan, 180 ms to advise ranks of their sources, 150 ms to see that the job would fit, and 380 ms to reconcile the stores.
- Nothing was tried for the step that the driver reads, which took 37 ms against a target of 20.
