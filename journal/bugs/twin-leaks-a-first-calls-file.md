# A twin leaked a descriptor in every task

**Found by** an independent tester (a model), on the fix for statics between audits.

**How it showed.** A sound kernel read a constant on its first call, and did not close the file. After 800 tasks, the worker had 845 files open.

**Cause.** The twin's memory was put back, so it repeated that call in every task. No variable pointed to the stream.

**Fix.** A run that leaves a stream open is kept, and not undone. Counting observed paths instead missed `/dev`. And a library has a twin only if each function that it takes from the C library is known to acquire nothing else.

**Cost.** Fewer libraries have twins.

**Test.** `test_a_twin_repeats_nothing_that_leaks` in `python/tests/test_every_task.py`.
