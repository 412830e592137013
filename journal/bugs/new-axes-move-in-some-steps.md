# Terms that had not moved were labelled as another step's had

Reports: new, from the review of [the trial of axes](new-trial-of-axes-harms-right-scripts.md).

**How it showed.** A kernel returned `h.T.copy()` in even steps and `h.copy()` in odd ones. The odd sums, which had been right, became wrong.

**Cause.** The verdict was kept for as long as the kernel's numbers were, and those left out its task's.

**Fix.** They include `task.iteration` and `task.partition` if the kernel's code names them. A kernel whose axes have once moved is tried again whenever its numbers change.

**Cost.** Such a kernel forks for each task on a square coastal tile. A branch on the data or in a helper is still not seen, nor are moved axes by a process whose first call had none (*rest of grids 2*).

**Test.** `test_a_kernel_may_move_its_axes_in_some_steps_or_tiles` in `python/tests/test_terms.py`.
