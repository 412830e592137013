# A twin's private log grew without bound

**Found by** an independent tester (a model), on the checks of native kernels.

**How it showed.** After 100 tasks, a worker held a deleted copy of all their lines in its temporary folder.

**Cause.** A twin keeps its library's log open, as a private file, and runs every task.

**Fix.** Such files are emptied after every 32 runs of a kernel.

**Test.** `test_a_twins_log_does_not_grow`, in `python/tests/test_sound_libraries.py`.
