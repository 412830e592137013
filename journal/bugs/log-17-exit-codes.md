# Exit codes 3 and 4 were not true for `export`, `resume` and `submit --wait`

Reports: log 17.

**How it showed.** They exited with 3 after their request had been applied, and the first two named a key that they had no option for.

**Cause.** They passed on the errors of later questions, and used fresh keys.

**Fix.** `export` and `resume` take `--key`. Losing the cluster after an acceptance gives 4, and a repeat under the key reports how that request ended.

**Cost.** `export` and `resume` now give up with 4 after 45 s without a leader, while the request itself goes on. The Slurm script then asks again under the same key. A job that is too large makes `submit --wait` exit with 1, since it was submitted.

**Test.** `test_a_request_that_was_applied_is_never_said_to_be_refused` and `test_requests_that_are_repeated_under_their_keys_are_applied_once`.
