# A machine stayed out while the other end of its link hardly ran

Report: *untested link*. It is narrowed, and still open.

**How it showed.** A link was mended, but its other end then ran for a tenth of the time. The sound machine never returned, and in the simulator a job on two machines stalled for 419 s.

**Cause.** A test of a link counted for 2.5 s, and none gets through while an end is paused. Pauses of nearly that length looked like a broken link.
The simulator also drops a test that finds its peer paused, where a real one waits for up to 20 s, so shorter pauses did the same there.

**Fix.** A test counts for longer, by the longest pause of either end in the last 18 s. When a test from an end that pauses gets through, the reverse test is started at once, while that end runs.
No machine returns without a test in each direction. The job above now leaves the machine that stutters after 36 s.
With real processes, pauses of 2.7 s and a probation of 30 s, the machine was still out after 80 s. It now returns after 34 s.

**Cost.** While an end stutters, the tests can miss an outage that is longer by one pause, and there are half as many tests again.

**What remains.** If the link is still broken, the job stays on the end that stutters (*rest of untested link*).
An exchange of the two ends was tried, once one lost 65% of its time and its job had committed nothing new for 24 s. Nothing can be handed over across that link, so it always costs a rollback.
Under a lasting stutter it kept the bound, which was missed by 78 s before. But a stutter of 45 s, which had cost no rollback and kept the bound, now cost two, missed the bound, and set the job back from 62 s to 720 s. So it was not kept.

**Test.** `a_machine_returns_though_the_other_end_of_its_link_hardly_runs` and `pauses_of_the_other_end_do_not_excuse_a_link_that_is_still_broken`, in `sim/tests/sim/stragglers.rs`.
The first counts the bound from the last fault, as promise 9 does. The scenario that showed the bug counts from the cut of the link, 40 s before the stutter begins, which is stricter.
By that count the stall has fallen from 437 s to 77 s, so it still fails. It is kept unchanged, as `leader/stalls_of_a_link_and_a_stutter_add_up`, among the known issues.
To pass, the job would have to roll back within 20 s of the first pause, and it takes 15 s or more to tell a stutter from a bad moment. That was not tried, since an eviction is promised to cost no rollback if the machine can hand over.

**A regression of that fix, since mended.** At first a gap in a machine's network counted as a pause. In seed 110004179, where one of two machines was cut off for 1.5 s of every 1.9 s, the other then returned twice while the link still failed, and the job stalled for 81 s. Only pauses count now, and the seed is in `the_seeds_that_once_stalled_keep_every_promise`.

**Later.** The ends are now exchanged: see [the waits](../waits.md).
