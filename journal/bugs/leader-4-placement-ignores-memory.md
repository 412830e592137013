# Placement gave workers more than their memory

Report: leader 4.

**How it showed.** A job of 1,120 MiB failed on machines of 3,000 and 500 MiB, although the large one alone finishes it. Cost hints, and a small replacement after a loss, overfilled workers too.
Reading showed two more: the balancer's plans to scatter, gather and undo ignored memory, and a drain that fitted only in total was accepted and never made.

**Cause.** Only admission knew the declared size of a partition, and it checked only the total. Plans used what workers had reported, which is nothing at first.

**Fix.** The planner takes no partition for smaller than it is declared. A first placement, a rollback and each new field move what a rank cannot hold to ranks with room, and no patch that overfills a rank is applied.
Rollbacks and drains choose replacements that fit, and a drain is accepted only if its patch can be planned. Lists still count only once workers have reported them.

**Cost.** A field that is declared while the job runs can cause a patch. Where memory is short, shares follow it and not the cores.

**Test.** `controller/src/tests/memory.rs`, which also covers undoing and quarantine, and `r7_a_job_is_not_gathered_into_shares_that_do_not_fit` in the balancer's tests.
