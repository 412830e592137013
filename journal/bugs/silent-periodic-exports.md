# Periodic exports failed silently

Found by an independent tester (a model), on Slurm.

**How it showed.** With `STENCIL_EXPORT_EVERY=2s` there was no export, and no message.

**Cause.** Errors were discarded.

**Fix.** A unit is refused at the start, and each new error is printed.

**Test.** `test_periodic_exports_that_cannot_be_made_are_reported`, in `deploy/slurm/test.sh`.
