# One commit passed a cap that had just come back

Reports: seed 76906134.

**How it showed.** In the simulator, a job passed its cap on lost work in the commit that followed a saved checkpoint.

**Cause.** The cap had been let go, since checkpoints kept failing. The leader learned that it was back only when the acknowledgement was applied, and had proposed a commit behind that.

**Fix.** While its cap is let go, a job proposes no commit as long as an acknowledgement is in flight.

**Cost.** That commit waits for one trip through the log.

**Test.** `no_commit_slips_in_behind_the_acknowledgement_that_brings_the_cap_back`, in `controller/src/tests/cap.rs`. The seed itself plays differently by now.
