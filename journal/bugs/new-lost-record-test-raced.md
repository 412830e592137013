# A test of a lost record raced with the repair of its pages

Reports: new.

**How it showed.** `test_no_checkpoint_counts_as_saved_while_the_record_is_lost` failed once, on two cores of a very busy host. It kills a driver, removes the 15 copies of the record's pages,
and waits to hear that no new driver could continue. That event never came.

**Cause.** The test removed the copies one by one, from a list that it had made first. If it is held up meanwhile, the cluster repairs those that are gone from those that are left.
The record is then never lost, and the cluster is right to say nothing. A pause of 6 s after the fifth copy gave the same failure, with all 15 copies in place at the end.
The failed run's folder is gone, so this fits and is not proved. Another guess, that the driver had died with nothing unsaved, is wrong: the event also came when the job had been idle for 10 s.

**Fix.** The test is replaced by one that also removes any copy that comes back while it waits. If none does, it acts as before. Its assertions, limits and workload are the same.

**Cost.** None.

**Test.** The same, in `python/tests/test_reruns.py`. It passes with that pause, and the old one does not.
An independent check planted four bugs, and both tests failed for each: the loss is never logged, it is not announced, the checkpoint still counts as saved, and the export counts as whole.
