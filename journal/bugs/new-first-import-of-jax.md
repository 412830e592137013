# A kernel that imported JAX was refused for a draw

Reports: first import of JAX.

**How it showed.** A kernel that was the first in its process to `import jax` failed the job with "drew from the shared generator of `numpy.random`".

**Cause.** JAX draws the delays of some retries from that generator as it is imported.

**Fix.** In a host, `_driver/compilers.py` puts the generator back after that import. A kernel's own draws, before or after it, are still refused. To import JAX before the task would have ignored what a kernel sets just before its import.

**Cost.** None that is known. A kernel is still refused if it is the first to import another package that draws.

**Test.** `test_what_the_import_of_jax_draws_is_not_the_kernels_draw` in `python/tests/test_jit.py`.
