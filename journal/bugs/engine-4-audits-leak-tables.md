# Audits leaked a library's allocations twice for each kernel

Report: engine 4.

**How it showed.** A library with 30 kernels and an allocated table of 40 MiB took 2,854 MiB on two cores.

**Cause.** The copy for audits is loaded afresh for each kernel's first two tasks, and unloading frees nothing that it allocated.

**Fix.** That copy's large blocks are tracked (`kernels/src/native/allocations.rs`), and freed when it is unloaded. That is unsafe if other code may have kept or freed one: if the library links to
an installed library, starts threads, uses C++'s `new`, or calls such functions as `getline`. Those blocks are only counted, and reloading ends once 64 MiB are lost.

**Cost.** After that, audits of such a library use one copy for all kernels, and so can miss constants that one kernel leaves for another. `stencil run --check` still finds those.
What an installed library allocates for itself is not seen.

**Test.** `test_audits_do_not_leak_a_table_for_each_kernel`, in `python/tests/test_native_state.py`.
