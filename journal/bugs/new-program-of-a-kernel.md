# A program that a kernel waited for outlived its job

Reports: program of a kernel.

**How it showed.** A program that a Python kernel ran with `subprocess` went on after its job was cancelled, or its worker or its own process was killed.

**Cause.** Only the kernel's own process was ended.

**Fix.** A worker's host leads a process group. If it is ended in the middle of a task, by its worker or because that has died, the group is killed.
So it is if the host itself dies in a task: the worker sees that without waiting for the process.
The group's id is that of a process which has not been waited for, so it can be nobody else's.

**Cost.** Programs that earlier tasks of that host left in the background are killed with it.

**What remains.** A program that a kernel leaves in the background outlives a host that ends between tasks.

**Why it remains.** Take two jobs whose last task calls `Popen(["./tool", "result"])` and returns. In one the tool loops for ever. In the other it needs an hour to pack the result, and has removed the original.
When each job ends, and at any limit after that, both show a live process that nobody waits for. Killing it loses the second job's result, which plain Python keeps, and sparing it leaves the first one running.
So it is spared. A kernel that waits for its program gets the first behaviour.

**Test.** `test_a_program_that_a_kernel_waits_for_ends_with_its_task` in `python/tests/test_command.py`.
