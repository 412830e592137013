# A controller that was killed at its first start kept the cluster from forming

Reports: log 14.

**How it showed.** All three controllers of a new cluster said that most had lost their logs, for ever.

**Cause.** The database was made in place. A half-made one counted as a damaged log, which is evidence that a cluster has existed.

**Fix.** It is made as `log.redb.new`, then `format` is written, and then it is renamed. A start that finds no `format` begins again, and one that finds both finishes the renaming.

**Test.** `a_first_start_that_is_cut_short_leaves_no_damage`.
