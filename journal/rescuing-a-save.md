# Finishing a save before rolling back to it

## The problem

In both real runs of the main job, a machine was cut off during a paused save. The rollback threw that save away with the 60 s of work before it, and nothing new was committed for 96 and 132 s
([the table](where-the-time-goes.md#after-saves-in-pieces)). Yet a save needs nothing more of a machine once each of that machine's pieces is on another.

## The options

| Option | Verdict |
|---|---|
| Restart at once from the pending checkpoint, with the copies that there are | It would rest on one copy of some pieces, which nobody has read again. A second failure would then need the older checkpoint and its history. Not built |
| A logged state, with its own evidence | A second way to acknowledge, and a new format. Not built |
| **Put the rollback off** | Chosen. The leader already acknowledged checkpoints whether or not all ranks were present, and workers go on sending until they are given a new attempt |

So nothing that decides safety changed. The log has no new entry, and a rollback still goes to the newest acknowledged checkpoint. A second failure or a new leader only changes the answer to
the question that is asked every 100 ms: is the pending checkpoint still worth waiting for? It is, if all of these hold:

- Every rank has reported passing it, or its position is committed. Those reports carry the values and the uses of files. The driver has handed over the answers to earlier fetches.
- Each pack of the lost ranks has a copy, and three machines are left. A pack with no copy also ends the wait once no more are arriving, since a patch may have changed the owners.
- The time so far and the forecast of the rest are each less than its work took, and less than 40 s. That limit keeps the promise of progress within 60 s.

Packs that have lost their writer's machine or a holder are repaired at once, and before equally short packs of the saved checkpoint.

## Getting pieces off their owner

A save can be rescued only after the lost machine's last piece has left it. That cannot be before about half of the save, since half of all bytes are such first copies.
The router already sent first copies first. But stores passed on others' pieces while their own machine's had yet to leave, which took the same link.

These figures come from a throwaway fluid model that ran the router: 29 machines with 20 pieces of 125 MB, and one rate for both directions. Each is the mean of six draws.
A cell gives the seconds for a save, and the share of it after which the mean machine's pieces have all left.

| Rule | Equal links | Measured links | The same, with a quarter of the machines empty |
|---|---|---|---|
| As it was | 22.1, 68% | 24.4, 67% | 25.8, 71% |
| A. Third copies get half of the owner's transfers, until all have left | 22.4, 63% | 25.2, 63% | 26.0, 69% |
| B. A store passes pieces on only once its machine has at most one state left to send | 22.3, 56% | 24.7, 51% | 26.0, 61% |
| **A and B, as built** | **22.4, 51%** | **25.0, 48%** | **25.8, 59%** |
| No third copy at all until the owner's pieces have left | 22.3, 49% | 25.6, 46% | 27.7, 45% |
| B, and stores refuse third copies by the same rule | 22.2, 56% | 25.0, 50% | 31.0, 64% |
| Counting a piece that has not left twice in the backlog | 22.4, 75% | 24.3, 73% | 25.6, 74% |

The strict rule keeps helpers idle while a slow machine sends. It would cost the main job up to 2 s a save, which its wider window repays only with a failure every few minutes.

## What it gains

These figures are **simulated** (`testing/sim/tests/sim/rescue.rs`): eight workers and two idle machines, with equal links that saves, repairs and restores share.

| A machine is destroyed during a paused save of 7.6 s | The save is rescued if the failure comes after | From the failure to the rollback |
|---|---|---|
| With the earlier router | 80% of it in two runs of three, and 90% in all | |
| As built | 60% in three runs of four, and 65% in all | 5.8 to 7.3 s, of which 3 are the silence |
| As built, with a piece lost | | 3.0 to 3.1 s, as before |

| Pace kept with a failure every 20 to 30 s, with a state that takes as long as 2.4 GB at 550 MB/s | Four seeds | Mean |
|---|---|---|
| With the wait turned off, and all else the same | 0.064, 0.092, 0.151, 0.142 | 0.11 |
| **With it** | 0.126, 0.166, 0.231, 0.151 | **0.17** |

**The aim was 0.25, and is missed.** Of every 25 s, the silence takes 3, the restore over 4 and a save about 10.

`bench/losses.py` measures that pace on stand-in machines. Commit de666aec kept 0.04 over two failures with a spare machine, and 0.00 over ten with none.
The host then became too crowded for it: a calm step took 37 to 84 ms instead of 25. Runs at that time gave 0.08 for de666aec, and for an early build 0.012 with the wait and 0.024 without.
They exposed the second wrong guess below, and have not been repeated. Nothing here has run on separate machines.

## Wrong guesses

- **Waiting was not enough.** Every rescue in the simulator took 8.1 s, however little was missing. Packs that had had three copies waited out the lost holder's grace of 5 s.
- **The work was first taken to be the time since the last save or rollback.** After a rollback that is mostly the restore. On stand-ins, three rollbacks of ten then waited 6 to 7 s for a save that held
  next to nothing, and gave it up all the same. The work now counts from the first commit.
- **The first forecast took the rate of the copies so far.** Half of those stay on their own machine, and are quick. It is now doubled, which is a guess.
- **The simulator's repairs and restores took no time,** so a save on links that had all but stopped was finished by repairs. They now take their links' time.

## What is left

- **A failure in the first half of a save still costs all of it.**
- **The lost share is not read during the silence or the wait.** Its new owners are chosen by the rollback. On real machines that reading took 2 to 4 s.
- **A rank with no partitions still causes a rollback when it is lost,** since it votes and takes part in reductions. A machine that holds only copies causes none.
- **A killed worker whose machine lives** has its pieces copied from that disk only 5 s after the others' have all arrived.
- **A save behind one long first task is never waited for,** since nothing was committed before it was ordered.

## One enum for the kinds of checkpoint

A review counted eight kinds: pending, saved, provisional, replicated, reported, fallback, refuge and later refuge. We meant to replace them with one list of checkpoints, each with a stage.

Snapshots store the present fields by position, in the job and again in its manifest, and every released format must still open. So the old fields and their types would have stayed,
beside the new list and a conversion. An enum that only viewed those fields would also have added code. We built neither.

There are in fact four stages, and `state/parts/checkpoints.rs` now has the table of their transitions. A fallback is the saved checkpoint while there is a provisional one. *Replicated* and *reported* are questions about it.
Refuges are now one list, and the field for the first is only read from old snapshots. The field `saved` still holds a provisional checkpoint if there is one, since the check of formats forbids renaming it.
