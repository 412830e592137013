# After `stencil recover`, the undone record passed for the new one

Reports: log 7, saved 22.

**How it showed.** A cluster was recovered from a log that lagged, and the undone steps were run again with another input. The right driver was then
refused as diverged, and the undone one was accepted and fed the undone answers.

**Cause.** A page was named by its job and its number alone. The stores had pages of those names already, so the new ones were never written.

**Fix.** At each change of leader, and at a recovery, the pages that the log has yet to fill get a new id, from
[the sequence that jumps at random](log-4-checkpoint-id-given-twice.md). Full pages keep theirs, since their bytes follow from the log that survives.

**Cost.** A manifest has one more entry for each leader under which a page was filled.

**Test.** `the_pages_of_a_lost_history_never_pass_for_new_ones`, in `controller/src/tests/old_logs.rs`.
