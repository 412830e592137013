# A constant array of 80 KB cost a worker 1.7 GiB

**Found by** an independent tester (a model), on the engine.

**How it showed.** A table was an argument of a launch, in a counted loop on eight cores. It now takes 91 MiB, and 69 without the table.

**Cause.** The tape was limited to 512 steps and not in bytes, and each held a copy of its parameters for each core.

**Fix.** The tape is also full once its launches' parameters and reductions pass a limit in bytes. Arithmetic that waits for a reduction has a limit too.

**Cost.** Partitions cannot run as far ahead of each other across such launches.

**Test.** `test_a_counted_loop_does_not_multiply_a_bulky_launch` in `python/tests/test_memory.py`.
