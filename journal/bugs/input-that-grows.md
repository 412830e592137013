# An input that grew after a wait failed a job with a state

Found by an independent tester (a model), on a record of clients' requests.

**How it showed.** The job failed, and asked for the `job.wait()` that the script had made.

**Cause.** The next point took the longer file for a log, and stated an addition there, after launches had read it.

**Fix.** A file that tasks read is no log. Its changes are stated where they are made, and the point holds it.

**Cost.** An input that the set-up makes and that grows beyond 128 KiB prevents points.

**Test.** The case `grown` of `test_a_resume_has_the_input_that_its_loop_had_changed` in `python/tests/test_skipped_effects.py`.
