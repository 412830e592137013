# A plain rerun's program deleted the job's results

Found by the project's own review, and shown by an independent tester (a model), on drivers.

**How it showed.** `rm -rf out` before the job removed all 12 results, and the rerun exited with 0.

**Cause.** Nothing knew the job before it was opened, and programs were not observed. The check afterwards missed absent files.

**Fix.** A driver notes its job under a digest of its command and folder. The same command then protects that job's results from its import of Stencil, and its programs get the preloaded library until the job opens. The imports of its compiled code are pointed at that library meanwhile. Any other command that has removed results is refused.

**Not chosen.** Hard links to the results would change their times, which the job reads as a change.

**What remains.** Under plain `python`, a program that is given an environment of its own can still do the damage first. So can a changed command, since nothing says before it opens its job whether it is a rerun, or a new run that means to clear those results.

**Cost.** A small file in the user's cache while a job is open. If the noted cluster is down, the import waits ten seconds for it.

**Test.** `python/tests/test_cleared_results.py`.
