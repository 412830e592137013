# A set-up call ignored the seed of an earlier one

- **Found by:** an independent tester (a model).
- **How it showed:** After `srand(42)` in one call, `rand()` in the next gave the numbers of seed 1.
- **Cause:** Each call began with unseeded generators, and only tasks were refused for drawing from those.
- **Fix:** Constructors, `stencil_init` and set-up calls share generators, which belong to their copy of the library. Every copy runs them in one order.
- **Cost:** None.
- **Test:** `test_set_up_calls_share_a_generator` in `python/tests/test_native_set_up_like_c.py`.
