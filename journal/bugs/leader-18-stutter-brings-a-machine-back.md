# A stutter brought back a machine whose link kept failing

Report: *rest of leader 18*. It is narrowed, and still open.

**How it showed.** One of three machines was kept out of a replay for its link, and another then ran for a fifth of the time. The first returned, its link broke again, and the job stalled for 151 s.

**Cause.** The first filled the only place in quarantine, so it had to return for the second to leave. And whether the second was worth leaving was judged by a window that held only the start of its stutter.

**Fix.** A machine that is out for its links takes no place from one that stutters. It returns only if, by the latest window, that one is not going to be evicted without it.

**Cost.** A third of the machines can be out for stuttering, beside those that are out for their links. Each is still evicted only if its jobs are faster without it.

**Test.** `a_replay_leaves_a_machine_that_stutters_without_taking_back_*`, in `sim/tests/sim/stragglers.rs`.
