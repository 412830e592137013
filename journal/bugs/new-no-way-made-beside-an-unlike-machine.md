# No job made way for a queued one that had an unlike machine

Found in the review of the fix for [the job that made way again and again](new-job-made-way-again-and-again.md).

**How it showed.** Three workers were left, and one was unlike the driver of a queued job with `workers=3`, which two could hold. A stalled job kept them, and neither job ran.

**Cause.** The queued job was thought to need three suitable workers. But the queue starts it on any three, and it then does without the unlike one.

**Fix.** It needs enough workers to start, and enough suitable ones to hold it.

**Cost.** None.

**Test.** `a_stalled_job_makes_way_for_a_queued_one_that_must_do_without_an_unlike_machine`, in `controller/src/tests/memory.rs`.
