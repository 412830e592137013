# A resumed set-up wipes what was written before the export

**Found by** an independent tester (a model), on the files of drivers and tasks.

**How it showed.** An unchanged script cleared its folder of results, wrote its logs' headers, or preallocated a series. Its resume exited with 0, and every record from before the export was gone, those of `job.output` too.

**Cause.** An export names only the files that tasks have read, so the resumed job knows of no results.

**Fix.** None yet. The first attempt, in commits 4a0b45a7 and 638bdb5a, was undone.

**What failed.** An export also named its job's results. Each that a set-up cleared or rewrote was linked aside, and came back before the steps went on.
A second tester (a model) showed that a set-up often means it. Results that it had archived or merged counted twice, a cleared cache came back stale, a repaired log was spoilt again, and a user's only copy of a new input was overwritten.

**Left to try.** Naming the results is sound. Such a call could then be denied, as for a rerun, which changes no file. That refuses `rmtree` followed by `mkdir`, so the script would have to be edited.

**Test.** `testing/known_issues/driver/resume_misses_a_change_to_results.py`, which is expected to fail.
