# A slow network stalled a replay

Report: *slow network in a replay*, from a review of [the rollback for a slow network](slow-network-rollback.md).

**How it showed.** One machine of five got a delay of 240 ms while a job of quick iterations was repeating lost work. The job committed nothing new for 84 s.

**Cause.** There were three, of which the last two showed only with longer delays.

1. The leader waited for the machine until that had cost as much as a rollback. It took the 31 s in which it had found the machine for work that a rollback would undo.
2. A job counted as waiting only once the mean of its last eight commits was slow, and that mean long included the quick ones. With 400 ms, the stall was still up to 65 s once the first was fixed.
3. With 700 ms, heartbeats came so unevenly that the machine was pinged for its silence while another ping was under way. Pings that overlap are not timed, so it was seldom found at all, in a replay or not.

**Fix.** In a replay, a rollback is priced at no more than the time for which the busiest rank has run tasks, and the time to move the machine's data. The latest two commits are enough to show that blocks are slow.
A machine is not pinged for its silence while an answer is awaited.
With that, one of five machines that all had a delay of 240 ms was left out by chance. So a distant machine must now also take half as long again as the typical one, which matters only if that takes over 200 ms.

In the simulator, with delays of 240 to 1,000 ms and tasks of 50 µs to 10 ms, all of 60 runs now keep the bound. The scenario above takes 38 s.

**Cost.** A replay gives up sooner on a machine that is slow or stutters, though never before it has lost 15 s or gone 12 s with no commit. So it can roll back where the machine would have handed over a little later.
One slow commit can start the timing of round trips, at a ping a second for each machine. A ping that is lost delays the next by up to 6 s. No format changed.

**Test.** `a_replay_beside_a_slow_network_commits_within_the_bound`, in `sim/tests/sim/stragglers.rs`, with a delay for each cause.
