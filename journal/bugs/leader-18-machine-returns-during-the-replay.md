# A machine whose link was mostly down returned during the replay

Reports: leader 18.

**How it showed.** With a link down for 18 s of every 21 s, a job committed nothing for 79 s, of which its replay needed 16 s. Seeds 170025933 and 172997339 failed in the same way.

**Cause.** The machine passed its first probation, of 2 s, between two outages, and joined the replay. The second stall and rollback then followed the first with no commit between.

**Fix.** A probation for links does not end while a job that has rolled back has work left and has committed no new iteration. Waiting for a saved checkpoint would never end on fewer than three machines.
The machine does not wait if a job that lacks workers would get it. A queued job would not while the replaying one has a vacancy, so it then changes nothing.
Nor does the machine wait for a job that has just lacked memory, keeps rolling back, or waits for its checkpoint.
Two minutes of unbroken health also end the wait once the job has caught up, if [its next iteration may never end](leader-18-long-iteration.md). At first they did so [during the replay too](leader-18-long-replay.md).

**Cost.** After a link has healed, a replay runs without its machine.

**Test.** `a_machine_whose_link_broke_returns_only_after_a_new_iteration`. `a_machine_is_kept_out_of_a_replay_only_until_that_ends_or_needs_it` holds the limits of the wait,
with `a_queued_job_ends_a_machines_wait_only_if_it_would_get_the_machine` and `a_machine_does_not_wait_for_the_replay_of_a_job_that_lacked_memory`.
