# A capped job that slowed down stalled, and lost far more than its cap

Reports: leader 15. Since this was written, [a capped job runs ahead again](../recall.md), within the same bound.

**How it showed.** A job with a cap of 5 s did a quick spin-up, and then steps of 0.5 s. It committed nothing for 120 s, and one failure undid 40 s.

**Cause.** Up to 4,096 blocks were granted at the spin-up's pace, and the checkpoint that the cap needed stood behind them all.

**Fix.** In a job with a cap, a block that the template cache has not seen ends its grant, and [slow start](../lost-work-cap.md#slow-start) begins again there.
The pacer also forgets the commits before that block. At first it did not, so grants kept doubling at the spin-up's pace: with a cap of 20 s and steps of 2 s, 28 s were at risk. Now 18 s are.
Other jobs are granted as before.

**Cost.** A capped job waits for a few trips through the log at each new kind of block, so one whose blocks never recur waits at every block.
The log's format changes. These times are from when a job could still hold eight blocks for each second of its cap.
On an overloaded host, 9,000 steps of the ring with tasks of 1 µs and a cap of 60 s took 7.5, 6.7 and 7.0 s, against 8.5, 6.0 and 6.0 s before.
There, 1,000 tiny blocks that never recur took 5.4, 4.5 and 5.9 s with a cap of 60 s, against 0.4, 0.5 and 0.5 s before. While the disk was busiest they took 9 and 44 s.
With no cap, or with blocks that recur, they took 0.4 to 0.6 s both before and after.

**Tried.** A limit of 32 blocks whatever the cap. On an overloaded host, 20,000 steps of the ring with tasks of 1 µs and a cap of 60 s took 33 s once and over 40 s twice, against 19 to 22 s before.

**Without templates.** Such a job never looked in the template cache, so no block was new to it. If it has a cap, it now notes the hash of each block there, and pays the cost above too.

**A known kind that slows down.** At first a capped job could still hold eight blocks for each second of its cap, and at least 24.
Now it holds two, or one for each minute of its cap if that is more. Under a cap of six minutes each grant is one block, so that the next runs while that one is committed.
With a cap of 5 s and steps that go from quick to 4 s, the longest time with no commit is now 8 s, where it was over 60.
Saves no longer queue behind grants, so some take under 65 ms. The schedule took pausing for those to be faster, only because it presumes that any save costs 50 ms, and told a healthy job that it was held back. Now no job pauses for a save of 100 ms or less.

Steps that are shorter than a trip through the log now wait for it, and each step is a commit. On a busy host, with a cap of 60 s and a checkpoint every 2 s, in turn, and with equal digests:

| Emulated run | Before | Now |
|---|---|---|
| Ocean, 400 steps, tasks of 2 ms | 8.9, 9.0 and 8.9 s | 8.7, 8.9 and 9.7 s |
| Ring, 3,000 steps, tasks of 1 µs | 9.1, 5.0 and 6.0 s | 17.9, 14.0 and 11.4 s |

No promise sets a speed for a capped job, and any job may pause during a failover. The leader's work for each step is greater, but still grows with workers and not with tasks.

**Also tried.** Two blocks in one grant: workers were idle for each trip through the log, and an ocean run was 21 to 24% slower.
Two blocks whatever the cap: four tests of failovers and patches, whose jobs have a cap of an hour, then failed. Two ran out of time, and two need more blocks in hand. We kept those tests as they are.

**What remains.** What is committed stays within the cap, but a failure also undoes the blocks in hand. So the loss is bounded by the cap and two blocks, or by the cap and one block for each of its minutes, and not by the cap alone.
Under a cap of two minutes or more, that is at most twice the cap unless blocks suddenly take over a minute. With a cap of 5 s and steps of 4 s, one failure still undid 7 s.
No scheduler can keep to the cap alone, since a step that proves longer than the cap looks like any other when it is granted, and cannot be saved halfway.
One block at a time would bound the loss at the cap and one block. That was not tried: every step would wait for the log, whatever its length.
Nor was recalling grants. It would not give a bound by itself: a rank whose blocks stay quick, and that reads no halo, runs all its grants at once, and then no earlier place is left at which all ranks could save.

**Test.** `a_capped_job_is_granted_one_block_of_a_new_kind_and_few_of_any` and `long_steps_of_a_new_kind_are_not_granted_at_the_pace_of_the_spin_up`, with `a_capped_job_without_templates_is_granted_one_block_of_a_new_kind`, in `controller/src/tests/cap.rs`.
`neither_health_nor_an_idle_driver_nor_a_rollback_causes_a_hold` shows the needless pause, and `so_they_do_in_a_job_whose_cap_allows_only_two_blocks_at_a_time` in the simulator checks promises 5 and 6.
The workers of `cap.rs` take one grant a tick, which is now one block and not eight. So its tests count the same cap of 4 s as 200 iterations and not 1,600.
A limit of two blocks hid three planted bugs from the tests of new kinds, so those also run with caps of three minutes and of an hour, and catch them again.
