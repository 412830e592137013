# With one thread, OpenMP code that counted on its team went wrong

Reports: new.

**How it showed.** After the fix of *compiled 9*, a kernel that asks for four threads and divides its work by `omp_get_thread_num` was refused. If it also had an `omp for`, as for partial sums by thread, it silently gave a wrong answer.

**Cause.** GCC asks for the team's size and the thread's number in each loop that it shares out, so those calls say nothing of what the source counts on.

**Fix.** `stencil.build` gives a C source's own calls of `omp_get_thread_num` their Fortran name, and marks the library. One that has such a call, or has GCC's calls and no mark, gets the teams that it asks for, as it first did. The refusal is gone.

**Cost.** *Compiled 9* stays open for those libraries.

**Test.** `test_but_one_that_numbers_its_threads_gets_those_that_it_asks_for` in `python/tests/test_native.py`.
