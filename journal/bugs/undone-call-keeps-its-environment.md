# A set-up call found the environment variable that another partition's had set

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** A call that read its partition's number, tested `getenv` and then called `setenv` was refused for hidden state. Commit 9819ecfa ran it.

**Cause.** The call was [undone between partitions](call-skipped-in-some-partitions.md), but the copy kept its environment.

**Fix.** No call is undone in a library that changes its environment. The other partitions make it in a spare copy.

**Test.** `test_a_variable_that_it_sets_is_new_to_each` in `python/tests/test_undone_calls.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
