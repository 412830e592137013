# Recovery with a slow clock gave a wrong answer

Reports: scale 1.

**How it showed.** `stencil recover` ran on a log that lagged, with the clock an hour behind. The lost history's packs passed for a new checkpoint,
and after a worker's death the driver exited with 0 and a wrong answer.

**Cause.** Recovery moved job ids, attempts and checkpoint ids up to the wall clock, which moved nothing. A job's first id was its time of creation.

**Fix.** None of them comes from a clock. At a recovery each jumps by a fixed amount, to pass the lost history, and by a random one, in case the same
backup was recovered before. A job's first checkpoint id comes from its random incarnation. The term jumps by a fixed amount, and
[nodes do not depend on that](log-13-nodes-refuse-a-lower-term.md).

**Cost.** If one backup is recovered twice, the packs of jobs that began between the two recoveries may stay on the disks, unused.

**Test.** `each_recovery_of_one_log_gives_ids_of_its_own_whatever_the_clock_says`, in `controller/src/tests/old_logs.rs`.
