# A change after a trial call was refused although plain Python would see it

Reports: new.

**How it showed.** After the fix of *compiled 6*, a script was refused that tried a JAX function on a small array and then set a parameter, or that filled a large array after Numba had compiled a function that reads it.

**Cause.** JAX reads its globals afresh for each signature. Numba keeps only the address of an array that has over a million bytes, or is not contiguous.

**Fix.** The driver notes what JAX read for each signature, and for each static object. A snapshot lists the calls that are out of date (`_capture/stale.py`), and the host refuses just those, as JAX traces them. That also catches a static argument that only a helper reads. Until a function's first launch, only the addresses of Numba's large arrays count.

**Cost.** These refusals fail the job, and not just the launch. They follow JAX's private `_trace_for_jit`; with a release that lacks it, only changes to globals between launches are refused.

**Test.** `test_jax_reads_afresh_for_other_shapes`, the one before it and the one after it in `python/tests/test_jit.py`.
