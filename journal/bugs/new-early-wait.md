# `stencil wait` gave up if it was started during an outage

Report: early wait, from the audits.

**How it showed.** The command exited with 3 after 10 s without a leader, although it waits through any outage once it has found its job.

**Cause.** Its first question had the timeout of any request.

**Fix.** After 10 s it says what is wrong, and asks again. An answer from any of the cluster's controllers shows that the addresses are right, and it then waits as long as it takes.
If none has answered in a minute, it exits with 3 as before. Another cluster's controllers still give 2 at once, and `submit --wait` still gives 4, as the guide says.

**Cost.** A wrong address is reported after 10 s, but the exit comes only after a minute.

**What remains, and why.** Take a cluster whose job runs, and whose controllers are all killed. A new `stencil wait` is then started.

- In one run the controllers come back after some time. The command should outlast that, and give the job's outcome.
- In the other they never do, as when an allocation has ended. The command must exit with 3, as [the guide](../../docs/operations.md) says, or it hangs the script that called it.

Until they come back, the two runs have the same files on every disk, and the same refused connections. If the command exits after some time in the second, it does so in a first whose outage is longer.
So a limit can be moved, but not removed. Exit code 3 says truly that no controller answered, and the command can be repeated.

**Tried.** Commands noted in the cluster's folder that its addresses had answered, and `wait` had no limit if they had. That tells an outage from a mistyped address, and the known issue's case held.
But it cannot tell the two runs above apart: after `stencil down`, `wait` had not exited when we ended it after 100 s. So we undid it.

**Test.** `wait_outlasts_an_outage_that_began_before_it_*`, in `cli/tests/cluster/by_hand.rs`.
