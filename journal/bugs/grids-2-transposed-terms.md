# Transposed terms were masked like the cells of a square tile

Reports: rest of grids 2.

**How it showed.** The sum of `(2 * h).T` left out the wrong cells, with no error.

**Cause.** Terms with the shape of the cells or of a field were taken to be laid out like that.

**Fix.** If other axes would fit too, and the kernel's code names a transposition or its terms are out of order in memory, the host [tries it in a sealed child](new-trial-of-axes-harms-right-scripts.md). It changes one end of a made-up tile, and sees at which end of the terms that shows. Refusing with no trial would have refused all right terms in Fortran's order, such as those of f2py or of `t[..., levels]`.

What the trial cannot show stays a known issue:

- A kernel that opens a file or waits cannot run in the child, and one whose terms are random, or depend on the whole tile or on none of it, shows no end. Refusing these was tried, and refused right scripts.
- A copy that a helper makes gives no sign. Trying every kernel does find it, but then each ordinary reduction on a coast forks, whatever libraries it uses. That was not kept. C and Fortran kernels have no trial.
- A kernel that was seen not to move its axes is not tried again with other numbers, since a step count would make every launch fork. It is tried again for other arguments that are `True` or `False`, which are few. To keep a verdict for each choice of them was tried, and forgot that a number had moved the axes under another choice.

In these cases one process may find what another does not, and one that replaces another between two launches knows nothing of the earlier calls. So if a number chooses, the same script can be right in one run on a cluster and wrong in the next. All those totals were wrong before the fix.

**Cost.** One fork, and a call for each axis and two more, for each such kernel, process and choice of those arguments. A kernel that does move its axes is tried again whenever its numbers change.

**Test.** `test_axes_that_were_moved_on_a_square_tile_are_followed`, `test_nor_does_a_call_whose_flag_left_them_in_place`, the one after it, and `test_the_trial_of_moved_axes_leaves_no_trace` in `python/tests/test_terms.py`.
