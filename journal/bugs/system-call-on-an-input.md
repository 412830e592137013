# A kernel could ignore a refused read into its input

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** A kernel called `read` on its input, ignored the result, and then met another error. The reference run failed it, and a cluster did not.

**Cause.** The read-only view makes such a call return `EFAULT`, and only the task's last error was looked at.

**Fix.** A library's calls of `read`, `fread`, `recv` and their relatives note that error at once. Audits get writable inputs, whose hashes show an installed library's change. An independent tester (a model) then got NetCDF's read past that, in a task that was not audited. So the library that watches files now notes a refused `read`, `pread`, `readv` or `fread` too. Giving writable inputs to all tasks would be simpler, but [a kept pointer to an input could then change another tile unseen](kept-pointer-to-an-input.md). Other calls, such as `stat` or one in a thread of the kernel's own, [can still be only refused by Linux](../sealed-inputs.md#system-calls-that-linux-refuses). They leave the input as it was.

**Test.** `test_a_change_to_an_input` in `python/tests/test_every_task.py`.
