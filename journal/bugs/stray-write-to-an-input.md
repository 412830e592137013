# A kernel could change its input between samples

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** A kernel added 1,000 to its input in step 40, through a pointer that an earlier task had kept. The job gave 1050 for 50, with no error.

**Cause.** Workers hashed only one task in 1,021. [The read-only view](../input-guard.md) sees no store through a pointer to an output.

**Fix.** Every task's inputs are hashed again. Hashing only for libraries that change their statics would miss a wild index into an output, which needs no static. The view stays, since it alone stops a pointer to an input from changing a field that no running task reads. A stray store from an output to such a field is still not seen, and never was.

**Cost.** Two passes over each input, which [took memory-bound C kernels](../input-guard.md#results) 1.3 to 2 times as long. Built-in and Python kernels pay nothing.

**Test.** `test_a_change_to_an_input` in `python/tests/test_every_task.py`.
