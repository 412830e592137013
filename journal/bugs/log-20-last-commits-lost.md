# A majority of old disks lost the commits of the last 400 ms

Reports: log 20.

**How it showed.** Two controllers came back on copies from just before an accepted submission, and went on without it.

**Cause.** A commit that every controller held did not wait for the witnesses. They heard of it in the background.

**Fix.** Every vote and acknowledgement is witnessed before Raft counts it, so requests, checkpoints and iterations are all covered. A lone controller applies nothing until it is witnessed.
Only after most witnesses have been silent for the failure timeout do controllers that are all up commit without them. [No design can protect such a commit](../witnesses.md#while-the-nodes-are-away) from a restore of most controllers.

**Cost.** Each commit takes one more sync and two more round trips, and up to seven nodes sync 512 bytes for it. When most witnesses fail at once, commits pause once, for the failure timeout.
A small ocean that reads a value at each of 500 steps took 2.5, 2.8 and 2.8 s before and 4.1, 4.5 and 4.7 s after with one controller, which now also syncs twice itself. With three it took 3.9, 3.9 and 1.2 s before and 3.3, 3.1 and 2.0 s after.
Without the reads, and for `stencil up`, the difference was within the noise. These are alternating runs of development builds on one very busy host, and the later build had other changes too.

**Test.** `copies_from_just_before_a_commit_wait_for_the_intact_member` and `a_lone_member_applies_nothing_while_its_witness_may_be_about_to_answer`.
In the model check, `nor_do_any_old_disks_while_the_witnesses_are_in_reach` and the flaw `UnanimousCommitsDoNotWaitForWitnesses`.
