# After `stencil retry`, `--resume-from` waited for ever

Reports: saved 10, driver 26.

**How it showed.** A resumed job failed and was retried. The line that had started it printed nothing, and never ran its script.

**Cause.** The command waited for an event that the retry had dropped.

**Fix.** It waits for its request's [receipt](saved-30-anothers-success.md), which is settled at once if the import has ended.

**Test.** `test_the_same_line_carries_on_after_a_retry_and_says_where_the_job_is`.
