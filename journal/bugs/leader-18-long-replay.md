# A link that worked for two minutes cut a longer replay short

Report: *rest of leader 18*. It is narrowed, and still open.

**How it showed.** A link worked for 150 s at a time, and a job had five minutes to replay. The replay began again once, which misses the bound of promise 9.

**Cause.** Two minutes of health ended a machine's wait for a replay. But until it fails again, such a link cannot be told from one that is mended.

**Fix.** No time of health ends the wait while the job is behind what it had committed. That follows from the log, so a failover changes nothing.

A review found two jobs that this harmed. One had declared more than its remaining workers could hold, while another machine was dead. Nothing was sequenced for it, so it waited for ever.
The other was left on a machine that stuttered, and stalled for 301 s, against 105 s before. Neither now holds a machine back, and the second keeps the bound.
At first that missed a machine that stutters so badly that it should be left, while the one that is kept out fills the only place in quarantine. A job on three machines stalled for 309 s.

**Cost.** A replay runs to its end without a machine whose link has been mended, however long that is, and other running jobs do without it too.
A test required such a machine to return within two minutes, in the middle of the replay, which is this very bug. It now requires it to return within 10 s of the replay's end. Its half for a machine that is needed is as it was.

**What remains.** Three kinds of job are still given the machine, since to keep it out could harm them for ever. The link can then cost a replay one rollback, [and no more](new-replay-cut-again-and-again.md) unless the job rolls back for another cause. [No rule avoids that](leader-18-what-cannot-be-known.md).

- One that has lacked memory, or has rolled back three times in a row. Workers that a watchdog kills for memory look just like those that are killed for no reason. The first job gets no further without the machine, and the second is safer without it.
- One that cannot otherwise leave a machine that stutters. [An attempt to narrow this](leader-18-stutter-brings-a-machine-back.md) failed.
- One that has caught up, and has not ended an iteration when the link has worked for two minutes. That may be one long iteration, or the rest of a script that counts none. This was [narrowed later](leader-18-long-iteration.md).

The review also found that a machine [stayed out while the other end of its link hardly ran](untested-link.md).

**Test.** `a_link_that_seldom_fails_cuts_no_replay_short` and `a_machine_is_kept_out_of_a_replay_only_until_that_ends_or_needs_it`, in `sim/tests/sim/stragglers.rs`. `a_machine_waits_for_two_minutes_*` holds the last exception.
The review's are `*_of_a_job_that_has_declared_too_much_without_it`, in `controller/src/tests/memory.rs`, `*_whose_only_other_machine_stutters` and `*_gives_up_its_place_to_one_that_stutters`.
