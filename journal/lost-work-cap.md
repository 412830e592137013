# Making the cap on lost work a bound

Since this was written, only a cap that the user sets is enforced, and [the rules for slow saves and rollbacks have changed](full-size-checkpoints.md).
The count and the hold are now one type, `LostWorkCap`, which learns of checkpoints only from the log. The schedule only plans for the cap.
Grants [can now be recalled](recall.md).

**Problem.** The schedule aimed at the cap, and nothing enforced it. With a cap of 5 s and a process killed
every 15 s, the saved checkpoint was seen 6.0 s old. A disk that is slow but never fails could make it any age.

**What is bounded.** Not the age by the clock: an outage raises that whatever we do. It is the time in which
workers had orders, from when the saved checkpoint was ordered to the commit. That errs on the safe
side, since it counts restores, pauses and the wait for the checkpoint's order as progress. With the
clock instead, every rollback late in an interval would be followed by a hold with nothing at stake,
and so would every long think of a driver.

**Where to hold.** These were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Stop sequencing | What is already granted still commits, so it needs a guess at how long that takes. One slow block breaks it |
| Stop committing, except up to the pending checkpoint | No deadlock, but the same gap: the checkpoint's order stands behind everything granted |
| **Stop committing, and let the acknowledgement commit up to its checkpoint** | No guess. Workers have the order already and need no commit to reach it. One log entry, so no leader can die between the two |

It costs no message, and a new leader starts from the checkpoint's age by the clock, or [from a logged count](bugs/scale-8-cap-after-a-failover.md). After
the hold begins, workers still have their grants to run, so a checkpoint that is a little late costs nothing.
The horizon is now also cut to half the cap, or else slow blocks would be committed three at a time.

**When it lets go.** A full disk must not stop a job. Letting go at the first failure would lose the bound
whenever one holder failed, though the next try avoids that machine. So it takes two in a row. It also
lets go while work is leaving a machine that can reach no store: no checkpoint begins then, and the move may wait for a commit.

**The check.** The simulator adds up the time in which a job's tasks really ran, and holds each commit
against the cap. It skips seeds after a clock has jumped. Of seeds 0-599 none fail, and 1,420 of 7,822
checkpoints held their job back. With the hold taken out, 76 of those seeds fail, the first with 7.1 s against a cap of 3.5.

On real processes (a busy host, three workers, 16 MiB partitions, one run each), counting iterations at their median pace: with a cap of 5 s
and a worker killed every 7 s, at most 3.3 s were unsaved, and the job was never held. With a node paused for 2.4 s three times, it was 4.4 s, and one hold.
With a cap of 0.2 s, which is less than a checkpoint takes, it was 0.12 s: every checkpoint held the job, and it finished, twelve times slower.

**Checkpoints in pairs.** An audit's job with a cap of 2 s, whose saves took 2.5 s, saved about 40 iterations and
then 3, by turns. One began just after each hold, and the one that mattered had to wait for it. So a cap's worth of progress
took two saves, where the cap and one save would do. That is better only if a save takes longer than the cap. So after three such
saves in a row, the next waits for the hold, or for a cap's time if the job idles. One slow save changes nothing, and a rollback ends the wait.
In the controller's tests (emulated, a cap of 4 s and saves of 8 s) a checkpoint gained 774 or 854 iterations before, and 1,567 after.

**A long kernel is no failure.** A checkpoint's timeout, 30 s at least, ran from its order. So behind a block of a few
minutes that came unforeseen, two checkpoints "did not reach three machines" before any worker had begun to write, and the cap
was let go on healthy disks (emulated: `controller/src/tests/stalls.rs`). We found this by reading. Now the wait for the order
uses up at most half the timeout, and the rest of it is not counted in the checkpoint's duration either: else one block of an hour would
give a stalled disk four hours to hold the job. While an export waits, the timeout runs as before, since a job's allocation may be about to end.

**Survivors work during a replay.** We stopped the clock for a local recovery's replay, which makes no new progress. But survivors go on with
the orders that they have, and one seed in 200,000 (9026990, at b902a38) committed 2,268 ms against a cap of 2,209. The leader cannot see when
they run out, so now the whole replay counts. That errs on the safe side: after a long replay the job may be held for one checkpoint
that it did not need. The published times of local recovery are from before this.

**Left alone.** A rollback during a checkpoint leaves the next one due, so that begins almost at the restored position. Putting it off
would starve a job that fails more often than the delay, and we know of no delay that suits all jobs.

## Slow start

The seventh audit found three seeds (41001469, 40983691 and 40983789) in which a capped job committed nothing for 72 to 103 s. Each attempt began with seven blocks granted. Those
took 20 to 30 s each, the cap was used up in the first, and the checkpoint that it needed stood behind the seventh.

| Option | Verdict |
|---|---|
| Commit what was granted, and only stop granting | A failure would undo just as much as now. But the cap would no longer bound what is committed, which is what we promise |
| Roll back, and grant less | The replay of what was committed is slow too, so the wait gets longer |
| Recall grants | Every rank would have to agree on a place to stop. That gives up the rule that orders follow from the log |
| Grant one block until one is timed | A script's set-up is quick, so two such blocks would open the horizon to 24 |
| **Grant one block, and one more for each that is timed** | Chosen. It is TCP's slow start, and costs a capped job a few trips through the log in each attempt |

Only the last was built. It leaves one case: blocks that were timed, and then become far slower for a reason other than computing. The two promises then conflict, and the cap wins.

The audit's fourth seed, 40006630, was taken for a wrong check, since every machine was drained. The check was right. The leader refuses to drain the last machine, but it judged
several drains in one turn against the same state, and each left the other machine. It now judges a drain only once the one before is applied.
