# A preloaded maths library was not compared

Reports: preloaded maths.

**How it showed.** A machine with another `exp` in `LD_PRELOAD` stayed in the job, and changed the last bits, with exit status 0.

**Cause.** The samples were taken from `libm.so.6` by its handle, but kernels bind to the process's first definition.

**Fix.** `sample` in `crates/kernels/src/platform.rs` takes that definition too. With nothing preloaded, the samples are as they were.

**Cost.** A driver that preloads other maths than all of the nodes is refused, and told why.

**Test.** `test_a_machine_that_preloads_other_maths_is_left_out` in `python/tests/test_unlike_machines.py`.
