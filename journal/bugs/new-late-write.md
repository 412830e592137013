# A native kernel's later write to its input went unnoticed

Reports: *late write*, from [the eighteenth audit](../audits.md#the-eighteenth-audit).

**How it showed.** A C kernel added to a field that it was given to read, in step 37 only. The job succeeded with the changed field. That broke promise 66.

**Cause.** A worker hashed a native task's inputs before and after it only for that kernel's first 16 tasks. Python kernels get theirs in read-only memory.

**Fix.** Every task is checked (`kernels/src/native/mod.rs`). A task that runs on a band of a tile hashes only the rows that it is given, with their margins.
Review found that the halos of an array or a list were never checked, so a later launch read 2 for 0. They are now hashed too. Messages are not, since the task that receives them uses them up.

**Cost.** Each input is read twice more, so memory-bound kernels take about twice as long. On a mostly quiet host, four cases of `bench/mpi/compare.py` took [1.7 to 2.4 times as long as at c052d20](../cost-of-the-fixes.md#at-285a2df3), with all other fixes included.
The table compares ways to check, in milliseconds a step for those C kernels, on one worker of two cores.
They are medians of three runs in turn, with equal digests, on a host whose load was three times its cores.

| Case | Unchecked | XXH3, which is the fix | XXH3 from a crate that uses AVX2 | Copy and compare |
|---|---|---|---|---|
| `0.1ms` | 0.67 | 1.35 | 1.32 | 1.31 |
| `7ms` | 32 | 75 | 86 | 76 |
| `solver` | 1.6 | 3.6 | | |
| `stages` | 984 | 1721 | | |

Neither of the others is cheaper. Read-only pages were not tried. They would crash a kernel that stores the same values again, as Fortran's copy-out does, and that is right today.
Keeping an input's hash for the next task would save at most half, and nothing for a field that each step rewrites. Every write to a buffer would have to forget it, or a sound kernel would be refused, so that was not tried either.

Read-only pages [have since replaced the hashes](../input-guard.md).

**Test.** `test_a_late_write_to_an_input` and `test_a_write_to_a_halo` in `python/tests/test_bad_input.py`.
