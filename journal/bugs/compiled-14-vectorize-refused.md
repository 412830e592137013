# Ordinary `@vectorize` functions were refused for false reasons

Reports: compiled 14.

**How it showed.** With no signature the job failed with "it changed `doubled`". With `target="parallel"` it asked for a module `__mp_main__`.

**Cause.** Compiling a loop counted as a change. A parallel one is a bare ufunc, with no Python function, and was sent by name.

**Fix.** `_capture/ufuncs.py` takes them apart as other compiled functions are. NumPy converts an array to the type of a loop that an earlier call has made, so a host that meets two such types refuses, and asks for signatures. A bare ufunc that a host cannot import is refused with the true reason.

**Cost.** A call of one with no signature checks its arguments' types.

**Still open.** Overloads [travel with the user's own functions](new-overloads-stay-behind.md) only. Those of a library's function would have to enter the host's table, from which a later snapshot could not remove them. They work if a set-up function registers them.

**Tried and undone.** A kernel was sent the script's overloads of each library function that it names, with a stamp that replaces hosts when they change. That mended the example, and broke two other scripts.
After a trial call and a change to a global that the overload reads, the kernel silently gave 20 where plain Python gives 4. And a plain Python kernel that calls the library's function, and works today, could not be launched, since the overload held a lock.
To also watch what overloads read, and send them only to kernels that compile, was not tried.

**Test.** `test_vectorize_needs_no_signature` and the two that follow it in `python/tests/test_jit.py`.
