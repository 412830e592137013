# A job that waited for workers to join blamed their memory

Report: new, seen in a rerun after `stencil recover`.

**How it showed.** A rerun of a tiny job said that it waited "for workers with enough memory".

**Cause.** A queued job that had run before got that notice also when the cluster simply had too few workers. After a recovery it has none for a while.

**Fix.** That case has a notice of its own, with both numbers.

**Cost.** None.

**Test.** `a_rerun_that_comes_before_the_workers_*`, in `controller/src/tests/old_logs.rs`.
