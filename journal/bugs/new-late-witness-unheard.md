# A late witness was never asked in a large cluster, and spoiled the remedy in a small one

Reports: the review of [log 3](log-3-old-logs-go-on.md).

**How it showed.** Old logs went on while the nodes were away. Seven other nodes returned before the one that knew better, and the lost commit
was never noticed. Where it was noticed, and the operator put the newest folder back as told, the controller called that an old copy too.

**Cause.** Only listed nodes, and candidates for a free place, were asked. And a witness let a log that it contradicted raise its mark.

**Fix.** A node names its committed entries when it connects. A log that lacks a witness's committed entry raises nothing there.

**Cost.** A witness's first message has a new field.

**Test.** `a_late_witness_stops_old_logs_although_*` and `the_newest_log_can_be_put_back_*`, in `consensus/src/tests/old_majorities.rs`.
