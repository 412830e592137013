# A worker's memory crept up to 17 times its state

**Found by** an independent tester (a model), on the engine.

**How it showed.** One field of 75 levels and twenty flat ones took 1,841 MiB after 160 steps, of 398 allowed.

**Cause.** All halos shared one pool of buffers, which never shrink. Each in turn grew to the largest halo's size. The pool had no limit either.

**Fix.** Buffers are pooled by class of size, and the pool holds at most 32 MiB. A halo that was cut into too large a buffer is copied to one that fits. The same job stays at 288 MiB.

**Cost.** That copy, in jobs whose halos differ in size.

**Not mended by it.** Halos that are in use still count for nothing in the bound, so wide ones and a save together pass it: 998 MiB of 825.

**Test.** `test_halos_of_deep_and_flat_fields_do_not_make_a_worker_grow` in `python/tests/test_memory.py`.

**The main job,** with all the fixes of commit 79dd176e: the ocean on seven workers of four cores, with 68 partitions of 16 MiB, 600 steps and a save every 5 s, three times in turn on an idle host.
Goodput was 0.896, 0.891 and 0.892, against 0.853, 0.892 and 0.891 under 9819ecfa. All six digests were equal.
