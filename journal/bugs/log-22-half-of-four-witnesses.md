# A cluster of four machines waits after losing two at once (open)

Reports: log 22. [Hangs 8](hangs-8-controller-lost-with-witnesses.md) has the same cause.

**How it shows.** Three of four machines also run a controller. One of those fails together with the fourth, and the job makes no progress, although two controllers and a copy of everything are up.

**Cause.** Four witnesses that share machines with controllers write to three, and only two are left.

**Why it stays.** If a disk may be old, [no design](../witnesses.md#what-must-wait) both commits after these machines fail at once, and goes on after a power cut from which only they and one more controller return. We chose the second.
That proves that one of the two must wait, and not which. Other quorums would move the wait, and were not tried for this report.

**Test.** `log/half_of_four_witnesses` among the known issues.
