# A twin doubled a first call's large work array

**Found by** an independent tester (a model), on the fix for statics between audits.

**How it showed.** A kernel allocated 200 MB on its first call. A worker of three cores peaked at 1,371 MiB, against 823.

**Cause.** The limit of 16 MiB was tested only before that call.

**Fix.** Large blocks are noted in every task, and a library that holds too many gets no twin. A twin is also dropped once it holds that much.

**Test.** `test_a_large_work_array_is_not_made_for_each_task` in `python/tests/test_sound_libraries.py`.
