# A later copy read a first call's file again

**Found by** an independent tester (a model), on the core.

**How it showed.** A kernel read a rate on its first call. The script rewrote the file after `job.wait()`, and workers were killed. It gave 216 for 100.

**Cause.** A first call is an ordinary task, so the job neither keeps its files nor forbids a change.

**Fix, in part.** Each copy notes the files that first calls have read, and looks at them at each launch. After a change, each kernel's next task is audited, and the job is refused if the old constants matter.

**What remains.** If every copy is lost between the change and the next launch, none is left to compare with. `if (!rate) read()` and the sound `if (month != loaded) read()` have then made the same calls in every task, and need opposite answers.
So showing the old contents would give the second a wrong answer, and refusing would fail it for a lost worker. Keeping the contents would also put each credential that a kernel reads in the controllers' log.

**Cost.** A `stat` of each such file, on each core at each launch.

**Test.** `test_a_change_to_a_first_call_s_file_is_refused_at_once` in `python/tests/test_later_copies.py`. `testing/known_issues/answers/first_call_reads_a_later_file.py` shows the rest.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
