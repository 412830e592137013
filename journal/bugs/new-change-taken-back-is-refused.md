# A JAX function was refused after a change had been taken back

Reports: new, from the review of [changes after a trial call](new-change-after-a-trial-call.md).

**How it showed.** A script called a JAX function, changed what it reads, launched it, and put the old value back. Every later launch was refused.

**Cause.** The first launch counted as freezing the new value, also for signatures that the driver had traced before.

**Fix.** Signatures that were traced before the first launch, and with the present values, are spared. The task refuses the others.

**Cost.** None.

**Test.** `test_a_change_to_what_is_frozen_is_refused[jax-call]` and `test_to_take_a_change_back_mends_only_what_jax_had_traced_before_it` in `python/tests/test_jit.py`.
