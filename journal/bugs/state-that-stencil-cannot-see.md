# State in compiled code does not reach kernels

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** The driver seeds C's `rand` through `ctypes`, and a kernel draws from it. It gets seed 1's number.

**Cause.** A kernel's process has its own C library.

**No fix is possible** in general. A library's memory holds addresses, locks and descriptors that no type describes, so a copy would be invalid in another process.
A refusal needs to know that a change matters. But the C library's memory changes at every `malloc` and `printf` of every sound script, and a kernel may reach it through any extension.
Each such function could be given a rule of its own, as `rand` has in native kernels, but that closes no other case. Nor has this one a right answer on two tiles, whose order is not defined.

**Test.** `testing/known_issues/answers/state_lies_in_compiled_code.py`, which is expected to fail.
