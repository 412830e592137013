# A job that may need a machine cannot be kept from its link

Report: *rest of leader 18*. It is open, and cannot be fixed in general.

**How it shows.** A machine whose link has worked for a while returns before its job has got further, and the link breaks again. That is so for three kinds of job.

**Tried.** No such machine returned until every job had committed a new iteration, unless a job could not start or go on without it. All three cases below then passed.
But a job whose workers a watchdog killed while it lacked the machine got nowhere in 3,000 s and 50 rollbacks, where it had needed 444 s. Two jobs whose only other machine stuttered missed the bound,
and a script that counted no more iterations did not get the machine back. So it was not kept.

**Why no fix is general.** A link that will fail again looks like a mended one until it does. In each pair, all that the leader sees is the same up to the moment at which it must decide.

| The job | It must get the machine if | It must not if |
|---|---|---|
| Its workers have been killed some number of times, or for memory | The link is mended, and the kills go on until the job has more workers | The kills have just ended, as when another program had taken the memory, and the link will fail during the replay |
| It replays on a machine that stutters, and would be slower without that one | The link is mended, and the replay is so long that the pauses add up to over 60 s | The stutter is about to end, and the link will fail during the replay |
| It has caught up, and its driver has issued no end of an iteration | The script counts no more iterations, since a machine is promised to return when the replay ends | The iteration will end in some minutes, and the link will fail before that |

The second pair does not cover a job that would be faster without the machine that stutters. [Two attempts at that](leader-18-stutter-brings-a-machine-back.md) failed.
In the third, keeping the machine out would stall no job, but it could then stay out until the job ends.
To wait for one more kill, or for longer, only moves that moment. To evict the machine that stutters anyway would break the promise that it stays if the job is faster with it, and the job may not fit without it.
In the first case each further kill poses the same question, so the link can cut the replay once more after it.
In the third case the machine also returns whenever the job is idle, so the link can break more than once in one iteration.

**Test.** `leader/link_cuts_a_replay_short`, `leader/link_cuts_a_replay_again_after_a_kill`, `leader/link_cuts_a_replay_beside_a_stutter` and `leader/link_cuts_an_iteration_short`, among the known issues.
Their opposites are `*_whose_workers_are_killed_without_it` and `*_whose_only_other_machine_stutters`, in `sim/tests/sim/stragglers.rs`, and `a_machine_waits_for_two_minutes_*`.
