# A crash in a fused task was miscounted and misplaced

Reports: engine 9.

**How it showed.** A kernel that always crashed at iteration 506 took up to six crashes to fail its job, and was reported at 503.

**Cause.** The node knew only the whole chain and its first iteration, which depend on timing.

**Fix.** A fused task records its kernel and iteration before each band.

**Cost.** A few stores for each band.

**Test.** `a_fused_task_says_which_launch_it_is_in`.
