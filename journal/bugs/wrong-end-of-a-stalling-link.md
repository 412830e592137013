# The sound end of a stalling link was left out

**How it showed.** The fault test `a_link_that_keeps_stalling_loses_one_end_with_no_rollback` failed in one of three CI runs. All of m1's links stalled, but m4 was quarantined for its link to m1, and m1 kept its work.

**Cause.** A worker sees a link stall only while it has something to deliver, so one machine's links reach the threshold at different times. The leader acted on the first, whose two ends looked alike.
It could not then correct itself: of five machines only one may be out, and m4's probation needed its link to m1 to work.

**Options.**

| Option | Verdict |
|---|---|
| Wait for more reports | Not built. A machine may have traffic with only one other |
| Leave either end out, and correct that later | Not enough. The first move sends partitions over the stalling link, to the faulty machine |
| **Test both ends against third machines first, and correct a wrong choice too** | Chosen |

**Fix.** Once a second, both ends test their links with the same third machine, and the other machines take turns to be that one. An end is blamed once it has failed three rounds more than the other. After twelve rounds, the link itself is taken to be at fault, and either end goes.
A machine that is kept out only by its link to the blamed one takes no place in quarantine from it, and counts as its replacement. It returns after its probation of 30 s.

**Cost.** A fault of one link alone is acted on up to 12 s later. During a correction, more than a third of the machines can be out until that probation ends.

**What failed.** The first version judged the link by the report that began the comparison, which is always near the threshold of a quarter. The simulator's test of a single stalling link then saw no eviction within a minute.

**Test.** `of_one_stalling_link_the_end_whose_other_links_stall_too_is_left_out` and `a_machine_that_was_left_out_for_anothers_stalling_links_changes_places_with_it`, in `controller/src/tests/stalls.rs`.
The fault test is unchanged, and passed 20 of 20 runs on a loaded host.
