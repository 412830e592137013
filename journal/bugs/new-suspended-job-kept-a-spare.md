# A suspended job kept a spare, and no job ran

Found in the review of the fix for [the wrong job that made way](new-wrong-job-made-way.md).

**How it showed.** Two jobs that each lacked a worker were suspended together. Both stayed queued for good, although the workers that were left could hold either.

**Cause.** Between the two suspensions, the leader proposed the first job's worker as a spare of the second. That was applied after the second's suspension, and a queued job never gives up what it holds.

**Fix.** Only a running job takes spares.

**Cost.** None.

**Test.** `a_job_that_makes_way_does_not_take_a_spare_as_it_goes`, in `controller/src/tests/memory.rs`.
