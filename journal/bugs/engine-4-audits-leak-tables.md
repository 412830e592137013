# Audits leaked a library's allocations twice for each kernel

Report: engine 4.

**How it showed.** A library with 30 kernels and an allocated table of 40 MiB took 2,854 MiB on two cores.

**Cause.** The copy for audits is loaded afresh for each kernel's first two tasks, and unloading frees nothing that it allocated.

**Fix.** That copy's large blocks are tracked (`kernels/src/native/allocations.rs`), and their pages go back to the system when it is unloaded.

**Cost.** Their addresses stay taken, and so do a page or two of each.

**Test.** `test_audits_of_many_kernels_with_a_table_still_find_what_one_leaves`, in `python/tests/test_native_state.py`.

**The rest, which is open.** That is unsafe if other code may have kept or freed a block: if the library links to an installed library, starts threads, uses C++'s `new`, or calls such functions as `getline`.
Nor is what an installed library allocates seen. Ending the reloads after 64 MiB was tried, and [let wrong answers through](new-audits-missed-state-to-save-memory.md).
