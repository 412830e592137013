# The first mean after a resume claimed a longer time than it covered

Reports: first mean.

**How it showed.** A resumed job began a new output of means. Its first record covered the time since the export, but its bounds began at `start`.

**Cause.** Times are the script's own, and an export does not hold them.

**Fix.** The bound is never guessed. A script without declared state repeats its earlier records, so the bound is the time of the last, if no sample has followed that.
A `start=` is believed if it is later than that record, or with declared state if no exported mean had it. Otherwise the bound is NaN, and the driver says so. The manifest keeps the choice.

Dropping the record would lose a whole mean where the export was cut between two. Scaling by weights or iterations is wrong for samples that are taken on a condition, or a time step that varies.

**Cost.** A right `start=` gives NaN too where it cannot be told from a stale one: if it equals an exported mean's, if the restart point is an earlier release's, or if no earlier record with a plain number for its time is repeated.
The manifest has one more field. Among dates, [NaN will not do](new-unknown-bound-shown-as-a-date.md).

**Test.** `test_a_mean_that_begins_at_an_export_claims_no_earlier_time` and `test_a_mean_that_is_added_at_a_restart_point_begins_where_it_is_told`. They replace the repro, which took NaN for a wrong bound.
