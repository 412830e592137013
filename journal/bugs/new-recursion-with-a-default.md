# A Numba function that calls itself lost its defaults

Reports: new, as *recursion with a default*.

**How it showed.** A kernel called such a function without an argument that has a default. Its first task failed with "not enough arguments", though the driver could make the same call.

**Cause.** The function is among its own variables. So a host made Numba's dispatcher before the function was filled in, and Numba reads the defaults only then.

**Fix.** A dispatcher whose function the pickler has already met is sent with its defaults, and a host sets them first.

**Cost.** Such a kernel has another fingerprint than before, so the resume of an earlier export may say that it has changed.

**Test.** `test_a_function_that_calls_itself_keeps_its_defaults` in `python/tests/test_jit.py`.
