# A link that kept failing briefly slowed a job for good

Reports: leader 19.

**How it showed.** With a link down for 5 s of every 6 s, a job on two workers kept 0.11 of its speed. One worker alone would keep 0.5.

**Cause.** Only time spent dialling counts towards breaking a link, so that congestion costs no rollback. Nothing else watched links.

**Fix.** Five times a second, a worker looks at which of its links are dialling again, or have timed out twice in a row with nothing acknowledged. It reports one that has been so for a quarter of each of three windows of 12 s, which no single outage can.
The leader then evicts one end by the rule for a machine that stutters: with no rollback, and only if the share that is lost exceeds the cost of doing without it by 15 points.
If more than a third of the machines would have to go, none does. The probation takes at least 30 s. The job above now leaves a machine out after 35 s.

**Cost.** A system call for each link five times a second, and a new message in the wire format. A link that is so congested that it delivers nothing for as much of the time loses an end too.
In real runs of 75 s, none was lost to 5% or 15% of packets being dropped, or to a limit of 2 MB/s that drops the excess.
Tests of a link miss outages of under about 2 s, so such a machine returns after each probation, and is evicted again. The probations double.

**Test.** `a_link_that_keeps_stalling_loses_one_end_with_no_rollback_if_that_makes_the_job_faster`, in `sim/tests/sim/stragglers.rs`, and the fault test `a_link_that_keeps_stalling_loses_one_end_with_no_rollback`.
The eviction hid the planted bug `keep_a_machine_whose_link_is_broken` from all but two of 2,000 seeds, so that bug now turns it off too.
A second reader found that as strict: both plants fail 15 of 700 seeds, as the first did alone before the eviction, and the second alone fails none of 2,000.
