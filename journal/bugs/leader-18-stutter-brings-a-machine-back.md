# A stutter brings back a machine whose link keeps failing

Report: *rest of leader 18*. It is open. A bug beside it is fixed.

**How it shows.** One of three machines is kept out of a replay for its link, and another then runs for a fifth of the time. The first returns, its link breaks again, and the job stalls for 151 s.
If the first could not return, the second was never evicted, and the job went at its pace.

**Cause.** The first filled the only place in quarantine, so it had to return for the second to leave.

**Fix.** A machine that is out for its links takes no place from one that stutters. That mends the case in which it cannot return.

**Tried.** The first machine also stayed out whenever the second was going to be evicted. That mended the first case, but left the replay on one machine, for twice as long.
If that one stuttered too, it seemed typical, and the sound machine stayed out. Of 88 scenarios with a mended link, seven missed the bound that had kept it, with stalls of up to 150 s.
Judging stutters against the steadiest machine mended five of them, and made two others miss it. So neither was kept.

**Cost.** A third of the machines can be out for stuttering, beside those that are out for their links. Each is still evicted only if its jobs are faster without it.
The job then has fewer machines if another stutters too. Of 88 scenarios with links that stay broken, 35 now keep the bound, and two with a second stutter no longer do.
In one of that kind, a machine that runs for a quarter of the time is evicted, and the last then runs for two fifths. The job stalls for 151 s, where it had kept the bound on both (*rest of simulator seeds*).
Until the second stutter begins, that looks like the case that is mended, so the eviction cannot be withheld for it. The fix stays, since the old bug needed only one stutter, and stalled a job for over 300 s.

**Test.** `a_machine_that_stutters_is_evicted_beside_*` and `*_whose_two_other_machines_stutter`, in `sim/tests/sim/stragglers.rs`. `leader/link_cuts_a_replay_beside_a_bad_stutter` and `leader/last_machine_stutters_after_an_eviction` are among the known issues.
