# Transposed terms were masked like the cells of a square tile

Reports: rest of grids 2.

**How it showed.** The sum of `(2 * h).T` left out the wrong cells, with no error.

**Cause.** Terms with the shape of the cells or of a field were taken to be laid out like that.

**Fix.** If their axes are out of order in memory, the host tries the kernel once on tiles that are one cell narrower, and sees which axes of the terms follow. It does so in a forked child that has 10 s, and can open no file, change no shared memory and start no process. If that shows nothing, the terms are refused unless every order gives one total. Refusing with no trial would have refused all right terms in Fortran's order, such as those of f2py or of `t[..., levels]`.

A copy such as `h.T.copy()`, and terms from Numba or C, have the same shape and strides as right ones. Only a trial of every kernel could find them, and it cannot run those that are written for one shape of tile. That is a known issue.

**Cost.** One fork for each such kernel and process. A kernel with such terms that works on only one shape of tile, or opens a file, now needs `stencil.terms` on square tiles with land, even if it was right.

**Test.** `test_axes_that_were_moved_on_a_square_tile_are_followed`, `test_moved_axes_that_cannot_be_followed_are_refused_if_they_matter` and `test_the_trial_of_moved_axes_leaves_no_trace` in `python/tests/test_terms.py`.
