# A chain that submitted itself repeated its finished job

Found by an independent tester (a model), on the operator's tools.

**How it showed.** Each successor ran the job again over its result, for ever, if the first had needed no export.

**Cause.** The successor inherited variables that the batch script and `stencil run` set, so it counted as another run.

**Fix.** Those are left out of the comparison, if a Python driver submitted its successor before its job had finished. A first version left them out for all, and whole families such as `PYTHON*`. An independent tester (a model) showed that it skipped a model that resubmits itself for the next year, and an experiment with another `PYTHONPATH`.

**Test.** `test_a_chain_that_submits_itself_ends_once_its_job_has_finished`, in `deploy/slurm/test.sh`.
