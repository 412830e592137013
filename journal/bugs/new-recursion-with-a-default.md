# A Numba function that calls itself loses its defaults

Reports: new, as *recursion with a default*. It is still open.

**How it shows.** A kernel calls such a function without an argument that has a default. Its first task fails with "not enough arguments", though the driver can make the same call.

**Likely cause.** As for [one with a signature](new-recursion-with-a-signature.md): a host makes Numba's dispatcher before the function is wholly unpickled, and so before it has its defaults.

**No fix has been tried.** It gives no wrong answer.

**Test.** `testing/known_issues/compiled/recursion_with_a_default.py`, which is expected to fail.
