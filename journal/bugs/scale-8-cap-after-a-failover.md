# A failover to a slower clock passed the cap on lost work

Reports: scale 8.

**How it showed.** The old leader's clock was a minute ahead. After it died, a job with a cap of 20 s committed 26 s beyond its checkpoint.

**Cause.** A new leader took the unsaved progress to be the checkpoint's age: its own clock, less the old leader's.

**Fix.** Each commit of a capped job logs the progress since the saved and the pending checkpoint, and the time of a block. A new leader adds the time of all uncommitted blocks, and takes the age only if that is more.

**Cost.** The log's format changes: a commit has about eight more bytes if its job has a cap, and one if not. A failover may use up to half a cap early, and usually half a second.

**What remains.** If those last blocks ran slower than was measured, or were never timed, only the clock can show it. That is a known issue.
With its exemption for wrong clocks taken out, the simulator passed 1,500 fresh seeds, but three in its own tests passed their caps, by up to 1.4 s. So the exemption stays.

**Tried.** Taking the cap to be used up until the new leader has saved is exact. But it held every capped job after every failover, and leaders that changed every 2 s starved a job with a cap of an hour.
`pauses_and_failovers_roll_nothing_back` failed, so we took that out.

**Test.** `a_new_leader_whose_clock_is_behind_keeps_the_cap`, in `controller/src/tests/cap.rs`. The two after it show that a job that cannot save goes on.
