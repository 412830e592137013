# The trial of moved axes refused, delayed or spoilt right scripts

Reports: new, from the review of [transposed terms](grids-2-transposed-terms.md).

**How it showed.** Right terms in Fortran's order were refused if their kernel hard-coded the tile's shape or read a file, and after 10 s if it waited for a thread. One whose lengths were swapped, which does no harm on a square tile, got a wrong sum. A kernel's verdict was applied to its calls with other fields or flags. Compiled code in the trial could still make a folder.

**Cause.** The trial used a narrower tile, had a limit on wall time, and was held back only by an audit hook and a limit on descriptors. If it showed nothing, the terms were refused.

**Fix.** The trial keeps the tile's shape and strides, and makes up the same values in every process. A seccomp filter lets the child do little but use memory, and ends it if it waits. Its limit is on processor time, and grows with the task's. Terms are labelled only if their axes are seen to have moved, and that holds only for the same shapes and numbers. Nothing can see the trial, so rule 6 of the kernel contract is again as it was.

**Cost.** Transposed terms that the trial cannot follow are read as they were before, and are a known issue. A kernel that never ends on made-up values costs each process 3 s, and ten times a task's time.

**Test.** `test_terms_in_fortrans_order_count_as_usual_if_the_kernel_cannot_be_tried`, `test_one_kernels_moved_axes_say_nothing_of_its_other_calls` and `test_the_trial_of_moved_axes_cannot_act_through_compiled_code` in `python/tests/test_terms.py`. `test_transposed_terms_are_followed_in_every_run` in `python/tests/test_check.py`.
