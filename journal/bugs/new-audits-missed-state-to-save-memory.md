# Audits missed state, or crashed, once they freed memory

Found in the review of the fix for [engine 4](engine-4-audits-leak-tables.md).

**How it showed.** A kernel that used what another had left in an allocated table, or in any variable after 64 MiB had leaked, was no longer refused.
A library that counts on a new table being zero was refused. C++ kernels with their own `operator new`, or that catch `bad_alloc`, crashed.

**Cause.** A freed block went to the next copy with its contents, and after 64 MiB there was no next copy. The C++ library had already freed some blocks of a library's own `new`, and the replacement for `new` could not throw.

**Fix.** Blocks give up their pages, but are not freed. The limit is gone, `new` is left alone, and nothing is tracked in a library that has its own.

**Cost.** Where blocks cannot be tracked, audits leak as they first did. That is a known issue, and better than a wrong answer.

**Test.** In `python/tests/test_native_state.py`: `test_audits_of_many_kernels_with_a_table_still_find_what_one_leaves` and the two that follow it.
