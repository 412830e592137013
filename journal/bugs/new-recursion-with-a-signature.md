# A Numba function with a signature that calls itself failed the job

Reports: new, as *recursion with a signature*.

**How it showed.** Such a function read a global array. Its first task failed, and Numba said that the array's name was not defined.

**Cause.** A host compiled a function that has a signature as it was unpickled. This one is among its own variables, so that happened before those were filled in.

**Fix.** `_capture/signatures.py` compiles it as soon as it and the compiled functions that it calls have their variables. For any other function that is at once, as before. Until then it accepts no call, so it cannot gain a signature that the driver's lacks.
Filling gives it the name of its module again, which a host has not imported. That name is removed once more, or Numba cannot link the call.

**Cost.** A host that fails to load a snapshot forgets the functions that it has compiled.

**Test.** `test_a_function_with_a_signature_may_call_itself` and the one after it in `python/tests/test_jit.py`.
