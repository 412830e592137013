# Periodic exports that failed after the first were not reported

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A disk filled, and Slurm's log said nothing for the rest of the run.

**Cause.** [The earlier fix](silent-periodic-exports.md) looked only at the first export.

**Fix.** The script reads the job's events, and reports each run of failures once.

**Test.** `test_periodic_exports_that_begin_to_fail_are_reported`, in `deploy/slurm/test.sh`.
