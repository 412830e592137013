# The simulator, and what it found

**The problem.** The promises are about what happens when faults meet: a leader dies while a patch
is on its way to a worker that is being paused. Real processes give a few such meetings a minute,
and none that can be played again. How to run it is in `docs/testing.md`.

## Choices

- **An abstract log, not openraft under a simulated runtime.** The controller sees only what Raft
  guarantees, so the simulator can be as harsh as that allows: any prefix of a dead leader's
  proposals survives, and a deposed leader may believe for 12 s that it leads. A seed needs no
  runtime and no process of its own. The price is that Raft itself is tested elsewhere. The other
  way was not built.
- **One queue of closures, each tied to a process.** Pausing holds a process's closures and killing
  drops them, so both work at every point of every protocol with no code of their own.
- **Drivers are scripts.** A driver blocks, and would need a thread. But given the reference's
  answers it makes the same calls, so those are recorded once and played through the real session.
- **Inputs are checked from outside.** A wrapper hashes all that a task can see, and the hash must be
  one that the reference run had. Copies are counted by decoding what a loss of power would leave.
- **Planted bugs are text edits to a copy of the tree.** Switches would leave them in the production
  code. The script stops, and says so, when the code under an edit has changed.

## Wrong guesses

- **More faults are not harder.** At first they came at a steady rate, and mostly hit a cluster that
  was already down: 400 seeds had 148 rollbacks to a checkpoint and 463 to the start, and found
  nothing. Most storms now wait for progress and last longer: 4,000 seeds had 7,263 and 6,100, and
  five failed.
- **Healing everything hides bugs.** Bug 6 needs a cut that stays. Those are scenarios of their own.
- **"The seed passes now" means nothing.** Any change to the system changes what a seed does. So each
  bug gets a test of its own, and each such scenario was seen to fail without its fix.
- One failure was the simulator's own: it delivered a stale task's frames on one link in any order,
  which no link does. The worker noticed and stopped. They are as late as before, but in order.
- One sweep hung in the simulator itself, whose storms could replace machines without end. There is
  now a cap on those, and one on the steps of a run.

## Bugs found

None gave a wrong bit. Their scenarios are in `testing/sim/tests/sim/`: `regressions.rs`, `lasting.rs`
(6) and `local.rs` (10, 11, 15). Bugs 9, 12 and 14 have unit tests instead, in the node, the inventory and the controller.

| | What happened | Cause | Fix |
|---|---|---|---|
| 1 | A cancelled job came back, and ran to its end or held its workers for ever | Its submitted driver, slow to start or started by a deposed leader, opened the job by name, which makes a new one | Such a driver names its job and machine, and the state machine checks both |
| 2 | A submitted job stopped for ever | The leader stopped a driver that a node listed, and went on counting it as running. When the job came back to that machine, none was started | Stopped drivers leave the list |
| 3 | A driver run again just after its finish was told that it had diverged | The last fetch has no record | It waits, and hears that the job has ended |
| 4 | A live job whose saved pack lost all its copies was never safe again | An idle job wrote no checkpoint, and a busy one would inherit the lost pack of an unchanged field | The leader looks once a second, and then orders a whole checkpoint |
| 5 | Killing a submitted driver ten times failed its job | Kills from outside counted as crashes | Only a driver's own crashes count |
| 6 | With the network split 2 and 3, all reaching the controllers, the job did not finish in 400 s; it takes 60 | Each rollback left out one machine and forgot its links, so the choice wandered: at one point four of five were out | Links are remembered, a vertex cover of them is left out, and a machine that was wrongly chosen is let back |
| 7 | A queued job waited for hours | A quarantine's end was set by a wall clock that was ahead | An end that is too far off counts as past |
| 8 | A job hung with every worker alive | A drained worker's links broke, which rightly went unheeded. It joined again at the same address, and frames went down the broken links | A new member at a broken address is dialled afresh |
| 9 | A submitted job stopped for ever | Its driver's end was told to a deposed leader, while the next held a hello that listed it | Every greeted controller is told |
| 10 | A local recovery hung, in about one seed in a thousand | A sum reached the heir before the leader had told it that it was one, and was dropped | Totals for a step that is not yet on the tape are kept |
| 11 | A move was never answered | It waited for a local replay, which waited for destroyed copies | It is refused then |
| 12 | A job waited for a machine that never had the missing pack | Repairs were recorded by shard | They are recorded by pack |
| 13 | A job waited for workers while it held a healthy one | That one was leaving, by a patch to a worker that had died | Leavers can take over in a rollback |
| 14 | A checkpoint was called saved that had never been on three disks at once (seed 5072922) | A destroyed holder counted until it had been silent for 3 s | [A roll call](roll-call.md) |
| 15 | A job passed its cap on lost work by 59 ms (seed 9026990) | Survivors work during a local replay, which the leader did not count | [The replay counts](lost-work-cap.md) |

Bug 8 took about 5,000 seeds a time to show. Nothing in the system would have ended that hang: there is
no watchdog on a job that makes no progress while all its workers live.

## A check that was wrong

Seeds 3201774 and 3216657 reported that a local recovery had run an iteration from before its checkpoint.
That would break promise 2, and we suspected the cap's commit in the acknowledgement. It was neither.

| | 3201774 | 3216657 |
|---|---|---|
| A worker is paused in the middle of a task | 23.3 s, iteration 32 | 28.8 s, iteration 36 |
| A local recovery gives its seat away | 26.4 s | 32.9 s |
| A later checkpoint is saved | 31.7 s, iteration 41 | 35.1 s, iteration 46 |
| Another worker dies, and that recovery is local too | 31.8 s | 36.8 s |
| The first wakes, and goes on where it stopped | 32.2 s | 38.0 s |

Nothing can stop that task, and promise 3 allows for it: its inputs were right, and so were the results.
The check took every task of the attempt that ended after a local recovery for part of that recovery.
After a rollback, the attempt's number tells such tasks apart; a local recovery keeps the number.

Now a replaced worker answers to the recoveries up to its own replacement, and to later ones again once it is
given a seat or a guest (`testing/sim/src/audit/replays.rs`). Who was replaced is read from the committed log.
All other tasks are judged as before, and every task's inputs are still checked. The system did not change,
and neither did the two seeds' traces. With a planted replay from the checkpoint before the newest, the old
check and the new gave the same reports on seeds 1,000,000 to 1,000,999: 56 failed, 49 of them by this check.
A scenario in `local.rs` has a worker sleep through a second recovery, and fails under the old check.

## Planted bugs

How many seeds it took until twelve had failed, on twelve threads, so with a few more in flight.
The last two rows are from a later commit, on 32.

| Bug | Seeds | Failed | Reported as |
|---|---|---|---|
| No stamp check | 384 | 12 | Tasks read wrong inputs |
| Acknowledge at two copies, and still say three | 27 | 21 | A pack was synced on two machines |
| No sync | 25 | 23 | A pack was synced on none |
| Resume from the older checkpoint | 27 | 22 | Resumed from iteration 2, but had saved 4 |
| Announce a replayed iteration | 36 | 20 | Announced iteration 1 after 2 |
| Replay locally from the older checkpoint | 299 | 15 | Ran iteration 5, but 8 was saved |
| Never hold back for the cap | 113 | 14 | Passed its cap of 3,463 ms, with 7,092 |

## Sweeps

Each row is a later commit, and new seeds. The host was busy: twelve threads ran 25 to 100 seeds a
second. Stretches that were interrupted are not counted; those showed bugs 5 and 13.

| Seeds | From | Failed | Bugs |
|---|---|---|---|
| 4,000 | 0 | 5 | 1 to 4 |
| 15,000 | 100,000 | 9 | 7, 8 |
| 15,000 | 200,000 | 0 | |
| 5,000, local recovery | 1,500,000 | 8 | 10, 11 |
| 20,000 | 300,000 | 2 | 12, and the simulator's own |
| 5,000, and 5,000 with local recovery | 400,000; 1,600,000 | 0 | |
| 12,500, at d53629a | 500,000; from the 10,001st, local recovery at 1,700,000 | 0 | |
| 12,000, and 6,000 with local recovery, at 91ef2bd | 600,000; 1,710,000 | 0 | |
| 22,000, and 18,000 with local recovery, at 89ce575 | 620,000; 1,720,000 to 1,725,999, and 1,730,000 | 1 | Mended |
| 20,000, and 20,000 with local recovery, at 29f6154 | 2,200,000; 3,200,000 | 2 | [The check's own](#a-check-that-was-wrong) |
| 20,000, and 20,000 with local recovery, at d0159d1 with the check of 9cb7c9b | 2,300,000; 3,300,000 | 0 | |
| 50,000, and 50,000 with local recovery, at 2b34294: 1,199 simulated hours, on 16 threads | 4,000,000; 5,000,000 | 0 | |
| 50,000, and 50,000 with local recovery, at 83dcb75 | 4,050,000; 5,050,000 | 1 | 14 |
| 50,000, and 50,000 with local recovery, at b902a38 | 8,000,000; 9,000,000 | 1 | 15 |
| 50,000, and 50,000 with local recovery, at 8dc1902: 1,198 simulated hours, on 20 threads | 10,000,000; 11,000,000 | 0 | |

The one at 89ce575 is seed 631583. A job whose every copy was destroyed named only an absent machine that
never had the pack. The manifest lists a shard's intended holders, and never strikes off one that a
repair stood in for. Striking it off at the acknowledgement would mend this, but would hide a holder
whose copy came late. So the present holders are named too, unless the leader saw an absent one with the pack.
Its scenario in `regressions.rs` destroys a holder-to-be just as a checkpoint is ordered.

The seeds of 83dcb75 were run again on b902a38, and those of b902a38 on 8dc1902. None failed.

The last 550,500 new seeds found three bugs in the system, after about one in 10,000 before. Expect more.

## Seeds that outlast the simulator's patience

Seeds 55000580 and 56000373 fail with "never came to rest". In each, a job with two partitions has about 2,000 core-seconds of tasks, and
is still committing when the fixed time for coming to rest runs out. No stall breaks promise 9. The limit stays, but
[the check expected the job to know of quicker machines](bugs/simulator-checks-that-asked-too-much.md#a-tiny-job-stays-on-slow-machines).

Seed 182994324 commits nothing new for 153 s, because the simulator turns every patch of such a seed into a new start. The job has two machines, so it has saved nothing.
At iteration 65 the balancer asks for two moves that would stall it for 0.3 s. The job instead repeats 44 s of work, and at iteration 65 the balancer asks again, four times in all.
A real leader starts a job again only if that is quicker than the moves. The machine that keeps being cut off is not the cause: it is drained, and has no work after 10 s. The check [now allows for this](bugs/simulator-checks-that-asked-too-much.md#the-simulator-forces-new-starts).
