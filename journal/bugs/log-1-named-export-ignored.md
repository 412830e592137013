# A resume from another export was accepted and ignored

Reports: log 1, saved 14, driver 19.

**How it showed.** A live job had begun from one export. `--resume-from` named another in the same folder, exited with 0, and the job went on from the first.

**Cause.** `State::resume` compared only the parent folders.

**Fix.** The request carries the exact export and the folder as it was named. A live job accepts only its own origin, or the folder that holds that origin once the newest export there is the job's own. The command prints the job's real origin and iteration, which the cluster tells it.

**Cost.** The wire format changed.

**Test.** `test_a_live_job_is_not_taken_for_one_from_another_export` and `test_the_same_line_carries_on_after_a_retry_and_says_where_the_job_is`, in `python/tests/test_exports.py`.
