# A native kernel's later write to its input goes unnoticed (open)

Reports: *late write*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A C kernel added to a field that it was given to read, in step 37 only. The job succeeded with the changed field. That breaks promise 66, as [the guide](../../docs/guide.md#debugging-a-port) admits.

**Cause.** A worker hashes a native task's inputs before and after it only for that kernel's first 16 tasks (`CHECKED_TASKS`, in `kernels/src/native/mod.rs`). Python kernels get theirs in read-only memory.

**Fix.** None was tried by the audit, which changes no product code. Hashing in every task would read each input twice more.

**Test.** `testing/known_issues/compiled/late_write_to_an_input.py`. Its control, which writes in the first step, is refused.
