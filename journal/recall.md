# Letting a capped job run ahead

## The problem

A failure may undo a job's cap on lost work and two blocks. [We kept that bound](bugs/leader-15-capped-job-slows-down.md) by granting only two blocks at a time, since a grant could not be taken back
and any block may turn out slow. So every step of a capped job was a grant, a report and a commit. The ocean on seven workers of four cores waited for grants a quarter of the time by its own account,
and its goodput fell from 0.84 to 0.68-0.72. On five machines the leader handled 10 messages a step, where a job with no cap needs 1.25.

## The options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Sequence far ahead, and let the leader release each block without the log | It saves the trip through the log, but not the messages |
| Roll back when grants overrun | Simple, and within the bound. But a healthy job would repeat up to a cap of work at each slowdown |
| Let each rank stop by its own clock | A quick rank that reads no halo has run all its grants by then, so no place is left at which all could save |
| Bound the ranks' skew, and have the leader ask each where it can stop | The first design. While no leader can reach the ranks, nobody asks, and the bound fails. It also needs a spare position and a mark for each block, so that a checkpoint can be put between two |
| **Bound the skew with a vote that carries a lease, and take back what follows** | Chosen. The ranks stop by themselves, at one place. The checkpoint is then an ordinary order at the end |

## The design

**Leases.** Two blocks beyond the committed ones are granted outright, as before, or one for each minute of the cap. Any further block is leased. A rank votes on it once all but the block before it are
finished there, and votes against if the lease has run out. Votes go up the reduction tree and the verdict comes down it, while that previous block runs. So a block begins only if all
the work but the last two blocks fits the cap, which is the old bound. It costs two small frames for each rank and block, and no message to the leader.

A lease is the room that the latest commit left under the cap. It runs from the arrival of the rank's oldest uncommitted grant, since no work that the leader has not counted began before then.
So neither a late grant nor a paused leader lengthens it, and no two clocks are compared. The horizon is at most a quarter of that room, so a steady job never meets the end of a lease.

**Recall.** The root tells the leader where the ranks have stopped, and tells each new leader again. The log's entry moves the sequencer back to that block. Positions are not reused: ranks skip the blocks,
uploads and checkpoints in the recalled range, and those statements get new positions, with a slow start. Little else has to be undone:

- Patches and installed templates stay where they are, since they do not depend on how many blocks have run.
- The sequencer forgets which halos are current and which fields are dead, as it does after a rollback.
- A checkpoint in the range is withdrawn, which counts as no failure.
- A change of structure and a fetch cannot be undone, so they wait until every leased block is committed. No block is leased while such a change is uncommitted, or a driver that edits its graph in every step would drain its grants each time.
- A rank that joins inside the range is not held by the vote at which the others stop. So a block behind a leased one is always voted on too, and an upload waits for the patch's commit.

A log of an earlier release never has a horizon beyond the outright blocks, so it applies as it did.

## Figures

These are from a host of 32 cores with a load of 200 to 260, so the times are rough. The ocean of 13x11 tiles ran on five machines with emulated tasks, with a cap of 60 s and with none.

| Run | Messages a step, with the cap and without | Efficiency | Goodput |
|---|---|---|---|
| 400 steps, in turn (the messages were 10 and 1.25 before) | 2.00, 1.28 | 0.49, 0.88 | |
| The same again | 1.42, 1.28 | 0.84, 0.88 | |
| Three more pairs, as the load fell to 130 | 1.44, 1.25; 1.39, 1.25; 1.39, 1.28 | 0.89, 0.87; 0.90, 0.93; 0.92, 0.89 | |
| The same with no balancer | 1.39, 1.25 | 0.51, 0.56 | |
| 1,200 steps, side by side | 1.33, 1.25 | 0.821, 0.820 | 0.755, 0.766 |

We did not find why the first run was so slow. The others' extra messages come to 55 to 100 for the whole job, which fits the slow start at each of the ocean's new kinds of block.

**The ocean on seven workers of four cores** was not timed on a quiet host. With emulated tasks and no extra state, three pairs that ran side by side had a goodput of 0.837, 0.843 and 0.676 with the cap,
and 0.837, 0.849 and 0.690 without. The capped job waited for grants for 0.6 to 1.4% of its time. In the two better pairs, the largest loss of both jobs was 8% for the network.
With real tasks and 16 MiB a partition, in turn under a load of 60 to 200, the capped job had 0.26, 0.31, 0.62, 0.60, 0.67 and 0.32, and the other 0.24, 0.72, 0.80, 0.82, 0.49 and 0.37.
Other programs took the cores at random, so these show little, but they do not rule out that the votes cost more where tasks are real. The run of 0.31 waited for grants for 40% of its time, while a large folder was being deleted on the logs' disk.

**The cost of a block to the controllers.** A ring of 200,000 empty steps on one core, with a cap and three controllers, ran at about 27,000 blocks a second, and its worker was the limit.
All other threads together took about 40 µs of CPU for each block. The profile is flat: decoding statements, allocating, and faulting in new pages. So neither the size of
grants nor the horizon limits that rate, and neither was changed. "This block, N times" in the log would save most of that core, and is not built.

## What went wrong

- The lease was at first fixed when its blocks were sequenced. A grant that is sent again after a failover counts from a later commit, and would have had the earlier, larger room. We found that by reading. It is now computed as each grant is sent.
- The simulator's new check failed at once, with 2,357 ms under a cap of 2,000. The fault was in the simulator, which did not advance a worker's clock when a task ended.
- Random seeds seldom ran out of a lease: 600 of them sent workers 87 recalls. Now one seed in seven has workers' clocks run 200 times too fast. With that in every seed, 1,000 seeds sent 11,624 recalls, and none failed.

## The checks

The simulator holds the first task of each iteration against the bound, by the times at which tasks really ran. Before, it checked only what was committed. `never_end_a_lease` and
`recall_from_the_start_of_a_grant` are its planted bugs. `testing/sim/tests/sim/caps.rs` slows a ring down five-thousandfold: with a leader, with every controller paused, and with a patch behind the grants.

Workers in the controller's tests took one grant a tick, which was one block. Those of `cap.rs` now take one block a tick, so its bounds are as they were. The test that counted two granted blocks now counts two that may begin.

## What is left

- A job whose blocks never recur still waits for the log at each, since slow start begins again at every new kind. Any capped job pays about four trips through the log for each new kind.
  Leases would make that needless, but earlier logs depend on the rule, so it would need a flag in the logged horizon.
- A job that cannot save has no room left once it has run for its cap, and then gets two blocks at a time, as before.
- No block of a capped job begins sooner than a trip up and down the tree after the one before.
