# A set-up call leaked its tables once for each partition

**Found by** an independent tester (a model), on the fix for [skipped partitions](call-skipped-in-some-partitions.md), which caused it.

**How it showed.** A call allocated 20 MB, and read its partition's number in order to print. On 100 partitions the process grew to 2,081 MB, against 146 before.

**Cause.** Each partition makes such a call, after it has been undone or in a spare copy. Its blocks were given back only if no shared code could know of them.
That rules out a library that links to an installed one, or that imports `dlopen` or `setvbuf`: such code can free a block unseen, or keep a pointer to it.

**Fix.** Each of those two dangers has its own answer.

- A large block of a repeated call gets a mapping to itself, with 16 random bytes at its end. Freeing it unmaps it, so those bytes show that it is still allocated.
- Shared code that keeps a pointer has the first call's or the newest's, and those blocks stay. Of the others only the pages go, so a later `free` is still right.
  They are also made inaccessible. An installed library that keeps a table for each partition breaks the contract, since no other worker would have that table, and it gets a crash and not zeros.

**Not chosen.** Making the call once in each copy brings the skipped partitions back. A forked child would free everything, but can inherit a lock that another core holds.
Freeing what the variables lead to would free a block twice if a library had done so already.

**Cost.** A repeated call's large blocks take a few system calls each. A core holds up to three more copies of the tables. A library whose blocks are not tracked reaches `malloc` through one more function.

**What remains.** Blocks of under 64 KiB still leak, and so do those that `realloc` has grown, or that a plugin or an installed library allocates.
So does all in a library that starts threads, and what `new` gives to one that links to an installed library and uses such classes as `std::string`.

**Test.** `python/tests/test_tables_of_set_up_calls.py`, and `a_block_that_was_freed_unseen_is_left_to_its_next_owner` in `crates/kernels/src/native/sealed.rs`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
