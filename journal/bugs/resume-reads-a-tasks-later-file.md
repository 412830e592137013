# A resumed driver reads a later version of a task's file

**Found by** an independent tester (a model), on the files of drivers and tasks.

**How it showed.** Tasks overwrote one file in each step, and the driver read it. If the job had gone on after its export, or had no state, the resume gave a wrong sum. A listing counted later files too.

**Cause.** The resumed job has no history of that path.

**Fix.** None yet. A refusal by the exported version was built, and undone with [the rest of its change](resumed-set-up-wipes-results.md). It had also refused a script whose tasks write the same bytes in each step.

**Test.** `testing/known_issues/driver/resume_misses_a_change_to_results.py`, which is expected to fail.
