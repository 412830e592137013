# One interrupt failed a notebook's reference job

Found by an independent tester (a model), on notebooks.

**How it showed.** The job failed with "its Python process crashed".

**Cause.** Jupyter signals the whole process group, and the host died of that.

**Fix.** Under Jupyter, a host ends only at the second interrupt of one task. A group of its own would have left no way to end a kernel that never returns.

**Cost.** None.

**Test.** `test_an_interrupt_leaves_a_reference_job_usable` in `python/tests/test_notebooks.py`.
