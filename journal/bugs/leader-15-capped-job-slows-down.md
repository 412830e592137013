# A capped job that slowed down stalled, and lost far more than its cap

Reports: leader 15.

**How it showed.** A job with a cap of 5 s did a quick spin-up, and then steps of 0.5 s. It committed nothing for 120 s, and one failure undid 40 s.

**Cause.** Up to 4,096 blocks were granted at the spin-up's pace, and the checkpoint that the cap needed stood behind them all.

**Fix.** In a job with a cap, a block that the template cache has not seen ends its grant, and [slow start](../lost-work-cap.md#slow-start) begins again there.
The pacer also forgets the commits before that block. At first it did not, so grants kept doubling at the spin-up's pace: with a cap of 20 s and steps of 2 s, 28 s were at risk. Now 18 s are.
Such a job also holds at most eight blocks for each second of its cap, or three grants if that is more. Other jobs are granted as before.

**Cost.** A capped job waits for a few trips through the log at each new kind of block, so one whose blocks never recur waits at every block.
One with a cap of 5 s runs at most 40 blocks for each trip, and one with 60 s at most 480. The log's format changes.
On an overloaded host, 9,000 steps of the ring with tasks of 1 µs and a cap of 60 s took 7.5, 6.7 and 7.0 s, against 8.5, 6.0 and 6.0 s before.
There, 1,000 tiny blocks that never recur took 5.4, 4.5 and 5.9 s with a cap of 60 s, against 0.4, 0.5 and 0.5 s before. While the disk was busiest they took 9 and 44 s.
With no cap, or with blocks that recur, they took 0.4 to 0.6 s both before and after.

**Tried.** A limit of 32 blocks whatever the cap. On an overloaded host, 20,000 steps of the ring with tasks of 1 µs and a cap of 60 s took 33 s once and over 40 s twice, against 19 to 22 s before.

**Without templates.** Such a job never looked in the template cache, so no block was new to it. If it has a cap, it now notes the hash of each block there, and pays the cost above too.

**A fix that works, and is not in.** For a known kind that slows down, a capped job was given at most two blocks at a time, which bounds the loss at the cap and two blocks. Both cases of `capped_job_slows_down` then held.
But every block waited for the log. On a busy host, with a cap of 60 s and a checkpoint every 2 s, in turn:

| Emulated run | As it is | Two blocks at a time |
|---|---|---|
| Ocean, 400 steps, tasks of 2 ms | 7.6, 7.7 and 7.9 s, with under 2% of the time ungranted | 9.2, 9.6 and 9.7 s, with 16 to 18% |
| Ring, 3,000 steps, tasks of 1 µs | 13.9, 15.2 and 14.1 s | 32.2, 24.2 and 22.6 s |

Ten of the controller's tests failed with it, seven of them tests of the cap. A review found no broken promise among them. Nine expect a job to get so far in so many ticks, at eight blocks a grant, and one expects several blocks to be sequenced at once.
None failed on a check that the cap is kept. 200 seeds of the simulator passed, and so did its test of promises 5 and 6. The other suites were not run.
So this attempt did not fail. It was left out for its cost in speed, which every capped job would pay, and because those ten tests would need replacing. It is one line in `Pacer::advance`: `ahead = ahead.min(2)` for a job with a cap.

**What remains.** A kind of block that has been seen can still slow down, within the limit above. Until it does, the job looks like one that stays quick, which needs many blocks in hand if it is not to wait for the log.
Recalling grants was not tried. It would not give a bound by itself: a rank whose blocks stay quick, and that reads no halo, runs all its grants at once, and then no earlier place is left at which all ranks could save.

**Test.** `a_capped_job_is_granted_one_block_of_a_new_kind_and_few_of_any` and `long_steps_of_a_new_kind_are_not_granted_at_the_pace_of_the_spin_up`, with `a_capped_job_without_templates_is_granted_one_block_of_a_new_kind`, in `controller/src/tests/cap.rs`.
