# Pausing for a save, or saving beside the job

## The problem

The schedule of commit de666aec could trap itself in four ways.

- **It never paused on purpose.** It ordered a save as the cap ran out, and the cap then held the job. The leader could not tell such a pause from a late save, and blocks had been granted behind the checkpoint, so nothing could [move](where-the-time-goes.md) in it for free.
- **The main job's first save began beside the job,** crawled, and used up the cap. On 250 machines the second began as the first ended, and nothing was committed for 261 s.
- **A paused save measured nothing about the other kind.** One machine that froze for 2 s in the first save made a job pause for all later ones.
- **A new leader knew one duration.** It forgot that a rollback had made an early save due, and counted a pause as progress.

Beside the job, a clock spread each save up to a deadline. It knew nothing of the link, so halos queued behind the save wherever the deadline asked for more than they left.

## A pause is logged state

The order for a checkpoint says whether the job pauses. The sequencer then orders no statement until that checkpoint is acknowledged, withdrawn or given up, or the log says that none can be saved.
So a new leader inherits the pause, and one test in the state tells that no block ran behind the checkpoint. The order comes when a fortieth of the cap and the outstanding grants are left, so no lease runs out.

We weighed keeping the pause in the leader, by logging a horizon of zero. The sequencer always grants one block when none is outstanding, and a new leader would have lifted it.

## The choice

A job with a cap pauses if a save beside it would take over 0.4 of the cap. Two such saves, a margin and a gap cannot fit, and that is how saves came to follow each other.
The first save is assumed to go at 100 MB/s, so the main job pauses from its first. Otherwise the job pauses if saves beside it cost over 3% of its time, and a pause would cost at most a tenth more.

Each save measures its own kind. The latest of the other kind counts for a number of saves, and a hopeful estimate then replaces it: a pause takes half as long as a save beside the job, and that takes 1.3 times a pause and costs a quarter of one.
The number doubles at each change of kind, up to 32, so a hiccup costs one pause, and a trial that keeps losing comes after 2, 8 and 32 saves. These timings are logged with each acknowledgement.

| Option | Verdict |
|---|---|
| Take the median pace within a save, so that a freeze does not count | Not built. It does nothing for a hiccup that only makes the save long |
| Try the other kind at a fixed period | Not built. A short period is dear on crowded machines, and a long one is dear after a hiccup |
| **Let the other kind's measurement expire, ever more slowly** | Chosen |
| Pause a job with no cap too | Not built. A hung disk would then stop a job that never asked to be held |

These ran on one crowded host, once each.

| | de666aec | Now |
|---|---|---|
| Five stand-in machines with a cap of 10 s, and a freeze of 2 s in the first save: saves that paused | All the later ones, as its tester found for 82057b98 | 1 of 12, and 0 of 14 with no freeze |
| The first save after a rollback and a change of leader | Over 20 s, likewise | 10 s |

The main job has not been timed with this change alone. In the model in `crates/checkpoint/tests/checkpoint/schedule.rs`, saves of 27 s and of 111 s leave a job over 95% of its cap between two pauses.

## Bytes in flight

Beside the job, each connection of a save or a repair has a send buffer that follows its round trips. It shrinks by an eighth for each frame while they exceed the shortest by 1 ms, and otherwise grows by an eighth, from two segments or 32 KiB up to 1 MiB.
So an idle link is filled, and a busy one has a short queue. That replaced the throttle, its deadlines, and the message that lifted it during drains. Commit de666aec has those. Stores now pass pieces on beside the job too.

Seven stand-in machines had tunnels of 25 MB/s each way with packets of 60 KB, and 80 MiB each. The ring made 13 steps a second between saves. The host was crowded, and each row is three saves of one run.

| | A save, s | Steps a second meanwhile | Halos' median queueing, ms | Seconds lost to a save |
|---|---|---|---|---|
| The clock | 10.6, 9.0, 8.3 | 3.4, 3.1, 2.8 | 22, 55, 69 | 7.8, 6.9, 6.5 |
| **The buffer** | 12.5, 11.1, 11.1 | 5.5, 8.7, 8.9 | 7, 10, 9 | 7.2, 3.6, 3.4 |

The buffers were at their least, which is why halos still waited 9 ms. An earlier prototype's fixed buffers suited only one link each. This has not run on separate machines, whose round trips are noisier.
On links that could carry more than the clock asked, a save is now quicker and more intense. We did not measure what that costs.

## Two regressions of saves in pieces

**One disk for all.** We suspected that copies seemed late and were written twice. Four nodes on one busy disk wrote 3.00 times the state in each of four saves, and read 3.3 to 3.5 times, just as 82057b98 did. Their saves of 480 MiB took 5.4 to 6.1 s, against 4.9 to 6.2.
In a model where all stores stall for 20 s, the router began at most 5 more transfers than the 36 that it needed, since a late one keeps its place. A rule that made stores late one by one began up to 7, and was dropped.
So the bytes are not the cause, and the loss did not show at this size. The number of open transfers has not been tried, since that needs a quiet disk.

**Four equal links.** Both designs send 2.04 to 2.08 times the state. But stripes load every link alike, while with pieces the busiest sent or received 2.26 to 2.5 times, which is the missing fifth.
With 60 MiB a machine, one piece is 0.2 of that. A store that is ahead by a moment passes a piece on, and its machine then has one more to send. A margin for that has not been tried, so this is not mended.

Something worse showed when the first save was ordered before the workers had reported their state. It went as one piece, whose local copy was done long before the others. The leader repaired those, and passed over a holder for two minutes, so later saves had three links to go to and took a quarter longer.
A save is now cut by the declared sizes too. It also no longer times out while its bytes arrive.

## Wrong guesses

- **The wait for the order was part of a save's time.** A job with long steps then paused for saves that took no time, and lost the overlap of its blocks. The simulator found it, in a job that no longer finished in time. A save is now timed from when the last worker reaches its order.
- **Any measured cost could justify a trial.** A job whose saves cost 2% then tried pauses for no gain.
- **A margin of 30% seemed enough.** With short saves, the interval grew from 50 s to 54, and so did the stalls after a failure. The margin is now a twelfth of the cap, if that is between 0.3 and 1.5 saves.
- **A new leader could count unsaved work from the start of the attempt, if that was later than the checkpoint.** That time may come from an earlier leader whose clock was far ahead, and it then hid all the time since the checkpoint. The simulator found a job 167 ms beyond its cap. Only the saved checkpoint's own times count now.
