# A cluster waits after losing a controller with most witnesses (open)

Reports: hangs 8. [Log 22](log-22-half-of-four-witnesses.md) has the same cause.

**How it shows.** One of three controllers dies together with four of seven nodes, and no new job runs. So it is if three nodes die with it, and a second controller then restarts.

**Cause.** With a controller absent, a commit needs four of seven witnesses, and a restart needs five.

**Why it stays.** If a disk may be old, [no design](../witnesses.md#what-must-wait) both commits after these machines fail at once, and goes on after a power cut from which only they and one more controller return. The first case waits for the sake of the second. The wait after a restart is the reverse choice, for a smaller set of machines.
That proves that one of the two must wait, and not which. Other quorums would move the wait, and were not tried for this report.

**Test.** `hangs/controller_lost_with_witnesses` among the known issues.
