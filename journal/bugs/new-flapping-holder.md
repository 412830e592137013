# Capped jobs wait for checkpoints while a machine's link to the leader flaps

Reports: *flapping holder*, from [the nineteenth audit](../audits.md#the-nineteenth-audit).

**How it showed.** In seed 30089, on four machines, the link between the leader's machine and m3 was down for 5 s in every 6. Two jobs with a cap on lost work committed nothing for 75 and 88 s, although neither had a worker on m3 by then, and the other three machines could have held every copy.
Each was held for a checkpoint that timed out, and then for the next, which took over 40 s. Other jobs went on. That breaks promises 45 and 46. No answer was wrong, and no checkpoint was lost.

**Cause.** Read from the record. The new packs reached the other three machines within seconds, but the stalled jobs also needed older packs or pages whose third copy was on m3. Its sessions were probably too short to check those, and each reconnection began the 5 s of grace before a repair again.
Once m3 missed a reconnection, repairs began, and both jobs saved within 7 s. That code is as it was at 907e83f.

**Tried.** No fix: it was found as the last one went in.

**Test.** `leader/capped_job_waits_for_a_flapping_link`, among the known issues. A first version made the same fault on real processes, and with three variants never stalled for over 15 s.

The simulator shows it, and bears out the cause. We tried seven rhythms, each with delays of 0, 20 and 100 ms. With pages of 1 MiB, none of the 21 stalled for over 4 s.
With pages of 512 bytes, so that the flapping machine holds old ones, three stalled for 88 s, and three more for 31 to 53 s. The test runs those first three.

**Later.** It has been fixed since: see [the waits](../waits.md).
