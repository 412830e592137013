# A reduction to bins in a counted loop took gigabytes

**Found by** an independent tester (a model), on the engine.

**How it showed.** 3,600 bins took 1,378 MiB. They now take 59.

**Cause.** The tape was limited to 512 steps and not in bytes, and each opened an accumulator for every bin.

**Fix.** The tape is also full once its launches' parameters and reductions pass a limit in bytes. Arithmetic that waits for a reduction has a limit too.

**Cost.** Partitions cannot run as far ahead of each other across such launches.

**Test.** `test_a_counted_loop_does_not_multiply_a_bulky_launch` in `python/tests/test_memory.py`.
