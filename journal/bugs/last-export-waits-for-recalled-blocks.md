# A last export waited for blocks that had been recalled

**Found by** an independent tester (a model), on exports at a time limit.

**How it showed.** A capped job's steps slowed down. A plain export then took 8 to 19 s, and `--last` took 28 to 100 s, which can miss a preemption's grace.

**Cause.** A last export is cut after all that the workers have been granted. The cap then [recalled](../recall.md) most of that, but the export still asked for it.

**Fix.** A recall moves the export's place back too, as if it had been asked for just then.

**Test.** `a_last_export_does_not_wait_for_recalled_blocks`, in `crates/controller/src/tests/cap.rs`.
