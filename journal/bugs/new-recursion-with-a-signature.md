# A Numba function with a signature that calls itself fails the job

Reports: new, as *recursion with a signature*. It is still open.

**How it shows.** Such a function reads a global array. Its first task fails, and Numba says that the array's name is not defined. Without the signature it runs.

**Likely cause.** A host compiles a function that has a signature as it is unpickled. This one is among its own globals, so that happens before those are filled in.

**No fix has been tried.** It gives no wrong answer. The host would have to put off the compilation until the whole snapshot is loaded.

**Test.** `testing/known_issues/compiled/recursion_with_a_signature.py`, which is expected to fail.
