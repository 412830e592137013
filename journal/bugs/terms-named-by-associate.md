# Fortran summed the wrong cells of a section that `associate` had named

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** `associate(q => u(1:nx, 1:ny)); call stencil_contribute(task, 1, q)` gave 624 for 1128, with no error. Bins were misread too, and `stencil_random` filled the wrong cells.

**Cause.** The arguments were `contiguous`. gfortran 12 takes such a name to have no gaps, and so does not pack it, in plain programs too.

**Fix.** The arguments are plain, so they come with their true strides, and the module copies them itself. It always does: inside `select rank`, `is_contiguous` is as wrong, and passing the argument on to a `contiguous` one crashed the compiler.
That changes the bytes of every Fortran library. So the earlier module is kept in `python/stencil/_earlier`, to recognise the library of a job that outlives an upgrade. An independent tester (a model) found that the earlier names of included files are needed too, since Fortran puts them in its messages, and that the constructor for `-fconvert` must be left out. Such a job keeps that library until it is exported and resumed.

**Cost.** One allocation and one copy in each call, even for an array with no gaps. The example ocean at two degrees took 3.83 to 3.91 s of CPU for 40 steps, against 3.88 to 3.90 s, in three reference runs each. The module takes 1.4 s to compile, up from 0.9 s, once for each set of flags.

**Test.** `python/tests/test_fortran_sections.py`.
