# Ctrl-C deleted every checkpoint

Found by an independent reviewer (a model), in the documents' caveats.

**How it showed.** A key pressed in the wrong window lost a whole run, where an exception in the script kept its checkpoint.

**Cause.** The driver sent the equivalent of `stencil cancel`, which is meant to free the stores.

**Fix.** A job that its own driver cancels is kept as a failed one is, for `stencil retry` and `stencil export`. A cluster that lasts only for the run exports it first.
The request has a new flag, so that an earlier log's requests do what they did.

Failing the job instead would need no flag. But a driver that is catching up cannot fail its job, and the status would call an interrupt a failure.

**Cost.** The checkpoint takes room until `stencil cancel`, or until a later job of that name finishes or keeps one. Work since the last save is not kept.

**Test.** `python/tests/test_interrupted_jobs.py`.
