# A fourth kill failed a script in its second job

Found by an independent tester (a model), on every kind of job and fault together.

**How it showed.** A submitted script had a short job and then a long one. Its driver's fourth death failed it, although the second job had saved checkpoints between the kills.

**Cause.** Kills after a script's first job are counted, so that one which always dies there is not run for ever. Nothing reset the count.

**A fix that is held back,** with [the records of later jobs](rerun-repeats-a-later-job.md) on which it rests. It is in commit 4c9c93ad, and its test is expected to fail.
The count begins again whenever one of the script's later jobs has logged more blocks since the last run ended. A first attempt counted statements, but each rerun adds one, so a script that always died was run for ever.

**Test.** `python/tests/test_kills_in_later_jobs.py`.
