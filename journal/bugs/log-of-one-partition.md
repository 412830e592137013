# A log that a set-up call opened only in partition 0 lost its lines

**Found by** an independent tester (a model), on the fixes of set-up calls.

**How it showed.** The call was `if (task->partition == 0) out = fopen("log", "a")`, and that partition's steps wrote to `out` if it was open. On four cores as few as 7 of 40 lines arrived. In a reference run none did, where commit 82057b98 wrote all 40.

**Cause.** A copy of the library serves many partitions, but has the variables of only one partition's call. Since calls are [undone between partitions](call-skipped-in-some-partitions.md), that was the last to run on its core, and no longer the first. Audits compare results, which do not differ.

**Fix.** A call that has left a log open is not undone.

**What remains.** The partition's tasks still lose their lines in any copy that another partition has set up, or add them to that one's log. No fix for that has been built.
A refusal would meet sound calls that only write a header. Making the call again for that partition would repeat such a header, and a worker that the partition has moved to would not know that it must.

**Test.** `test_one_partition_may_keep_a_log_open` in `python/tests/test_lines_of_set_up_calls.py`. Its last case is an expected failure.

**Since then,** undoing has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition). A copy has the variables of the first call that set any, as at 82057b98, so what remains is unchanged.
