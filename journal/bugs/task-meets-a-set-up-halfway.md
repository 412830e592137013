# A task met another copy's set-up call halfway

**Found by** CI, where `test_but_not_one_that_a_shared_library_keeps[newest]` failed now and then.

**How it showed.** A set-up call gave an installed library a new table, and then filled it. A sound kernel that read it was refused for depending on earlier tasks.

**Cause.** All copies of the kernels share an installed library, and each new copy, such as an audit's, makes the set-up calls again. A task on another core read the table before it was filled. With no audit of that task, the answer was silently wrong. 82057b98 has the same race. The freeing of old tables, which the test is about, had no part in it.

**Fix.** In a library that links to installed ones, no task runs while a copy is loaded or catches up (`Phase` in `crates/kernels/src/native/turns.rs`). Set-ups still run beside each other, and so do tasks.

**Not chosen.** One set-up at a time would multiply a model's start by the number of cores.

**Cost.** Such a library's tasks take a lock twice. An audit's set-up waits for the worker's running tasks, and holds up its next ones.

**What remains.** A call that builds on what the installed library holds, as `dt *= 2` does, still acts once for each copy. A task can also run between a new copy's `stencil_init` and its set-up calls.

**Test.** `test_no_task_meets_another_copy_s_call_halfway` in `python/tests/test_tables_of_set_up_calls.py` pauses in that gap.
