# A slow network stalled a replay

Report: *slow network in a replay*, from a review of [the rollback for a slow network](slow-network-rollback.md).

**How it showed.** One machine of five got a delay of 240 ms while a job of quick iterations was repeating lost work. The job committed nothing new for 84 s.

**Cause.** There were four. The second and third showed only with longer delays, and a review found the fourth.

1. The leader waited for the machine until that had cost as much as a rollback. It took the 31 s in which it had found the machine for work that a rollback would undo.
2. A job counted as waiting only once the mean of its last eight commits was slow, and that mean long included the quick ones. With 400 ms, the stall was still up to 65 s once the first was fixed.
3. With 700 ms, heartbeats came so unevenly that the machine was pinged for its silence while another ping was under way. Pings that overlap are not timed, so it was seldom found at all, in a replay or not.
4. A job's waiting was judged by the ledger's last window, and the next ends only when all its grants are done. So a replay that had been busy for a few seconds still looked busy: the machine was found after 120 to 211 s.

**Fix.** A replay waits for a distant machine until it has lost 15 s, and the time to move that machine's data, however much work is unsaved. It goes by the ledger's open window once that is 6 s old. The latest two commits are enough to show that blocks are slow.
A machine is not pinged for its silence while an answer is awaited.
With that, one of five machines that all had a delay of 240 ms was left out by chance. So a distant machine must now also take half as long again as the typical one, which matters only if that takes over 200 ms.

In the simulator, with delays of 240 to 1,000 ms and tasks of 50 µs to 10 ms, all of 60 runs kept the bound once the first three were fixed, but in each the delay began with the replay.
With all four, so do 11 runs in which it begins 2 to 38 s into the replay, and the machine is gone after 36 to 51 s. Six whose tasks hide the delay keep their machine.

**Cost.** A replay can roll back where the machine would have handed over a little later, and so repeat far more work than it would have waited for. The bound does not count that computing, but the user does.
One slow commit can start the timing of round trips, at a ping a second for each machine. A ping that is lost delays the next by up to 6 s. No format changed.

**Test.** `a_replay_beside_a_slow_network_commits_within_the_bound`, in `sim/tests/sim/stragglers.rs`, and `a_replay_that_is_well_under_way_gives_up_on_a_slow_network_in_time`.
