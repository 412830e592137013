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

**What remains.** A kind of block that has been seen can still slow down, and in a job whose templates are off no kinds are told apart. Only recalling grants would help, so that is a known issue, within the limit above.

**Test.** `a_capped_job_is_granted_one_block_of_a_new_kind_and_few_of_any` and `long_steps_of_a_new_kind_are_not_granted_at_the_pace_of_the_spin_up`, in `controller/src/tests/cap.rs`.
