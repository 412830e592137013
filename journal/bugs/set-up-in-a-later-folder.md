# `stencil_init` ran in a later folder

**Found by** an independent tester (a model), on the core.

**How it showed.** A script changed its folder, or a variable that `stencil_init` reads, and workers were then killed. It gave 216 for 100.

**Cause.** A copy of a library was loaded in the context of whichever launch needed it.

**Fix.** The driver notes the context of each library's first launch, and every copy is loaded in that. The note is a piece of the job's code. In each kernel's settings it would have changed the fingerprints of running jobs, and a driver that skips to a restart point would not have known it.

**Cost.** One more copy of the environment in the job's code, for each library that reads it.

**Test.** `test_stencil_init_sees_the_variables_of_the_first_launch` and the next in `python/tests/test_later_copies.py`.
