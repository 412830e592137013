# A machine with a very slow network was never left out

Reports: the simulator's seeds 77996476, 172997825, 172998791, 172999900 and 173986619.

**How it showed.** One machine of several had a lasting delay of over 200 ms. Its job committed nothing for up to three minutes, with sound machines at hand.

**Cause.** Only pauses and gaps in messages counted against a machine, and a steady delay makes neither.

**Fix.** While a job with slow blocks mostly waits, the leader pings each machine once a second. One whose quickest answer in 6 s takes 100 ms more than the median machine's is *distant*.
The time for which its job's busiest worker waits then counts as time that the machine has lost. So the rules for [a stutter](../stragglers.md#machines-that-stutter) decide whether the job is
faster without it, and when to stop waiting for its partitions. It stays out while it is distant. A job whose tasks hide the delay keeps it.

Four of the seeds still failed just before this change. Each now quarantines the machine 22 to 35 s after the delay begins, and rolls back once. 172999900 had stopped failing only because its course had moved, and shows nothing.

**Cost.** A ping a second for each machine, while a job waits like that or any machine is quarantined. No format changed. A machine whose link to the leader is full for 18 s on end
looks distant too. If its job is idle meanwhile, that costs a move, or a rollback, which another job on that machine may share.
A slow network used to cost no rollback. It now costs one if the job commits nothing for 12 s while the machine hands over, since waiting longer could miss the bound of promise 9 ([*slow network rollback*](slow-network-rollback.md)).

With real processes on a busy host, a machine whose packets were held back for 150 or 240 ms was left out after about 20 s, with no rollback, and returned when that ended. A delay at the leader evicted none.

**What remains.** A job that cannot do without the machine goes at its network's pace. A delay is not seen if it is only between workers, or if most machines have it.

**Test.** `a_machine_with_a_slow_network_is_left_out_until_that_is_quick_again`; and for its innocent twins, `a_slow_network_is_put_up_with_*`.
