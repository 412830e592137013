# `stencil wait` gave up if it was started during an outage

Report: early wait, from the audits.

**How it showed.** The command exited with 3 after 10 s without a leader, although it waits through any outage once it has found its job.

**Cause.** Its first question had the timeout of any request.

**Fix.** After 10 s it says what is wrong, and asks again. An answer from any of the cluster's controllers shows that the addresses are right, and it then waits as long as it takes.
If none has answered in a minute, it exits with 3 as before. Another cluster's controllers still give 2 at once, and `submit --wait` still gives 4, as the guide says.

**Cost.** A wrong address is reported after 10 s, but the exit comes only after a minute.

**What remains.** Controllers that are all down cannot be told from wrong addresses, since neither answers. So any limit ends some sound wait, and with none a wrong address would hang a script. It is a known issue.

**Test.** `wait_outlasts_an_outage_that_began_before_it_*`, in `cli/tests/cluster/by_hand.rs`.
