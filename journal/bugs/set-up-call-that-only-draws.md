# A set-up call that only drew a number was refused

**Found by** a developer (a model), while fixing [a similar call](set-up-call-that-skips-a-line.md).

**How it showed.** A call that only advanced Fortran's `random_number` ran for each tile, and an audit then refused the job.

**Cause.** The generator lies in Fortran's run-time library, so the call seemed to set nothing.

**Fix.** Its state is read after each set-up call, and put back before the next, which may run on another thread. A change to it, or to C's generators, counts as setting something.

**Cost.** None.

**Test.** The case `draws` in `python/tests/test_launches_with_numbers.py`.

**Now open again.** This fix is [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), and its tests are expected failures.
