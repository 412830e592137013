# A program that a kernel waited for outlived its job

Reports: program of a kernel.

**How it showed.** A program that a Python kernel ran with `subprocess` went on after its job was cancelled, or its worker was killed.

**Cause.** Only the kernel's own process was ended.

**Fix.** A worker's host leads a process group. If it is ended in the middle of a task, by its worker or because that has died, the group is killed.
The group's id is that of a process which has not been waited for, so it can be nobody else's.

**Cost.** Programs that earlier tasks of that host left in the background are killed with it.

**What remains.** A program outlives a host that ends between tasks, or is killed by itself. Killing it then was not tried: one that is still compressing a finished job's file would lose it,
and the id of a host that has been waited for may be another's.

**Test.** `test_a_program_that_a_kernel_waits_for_ends_with_its_task` in `python/tests/test_command.py`.
