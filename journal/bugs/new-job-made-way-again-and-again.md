# A job on unlike machines was suspended and started again and again

Found in the review of the fix for [the wrong job that made way](new-wrong-job-made-way.md).

**How it showed.** A job's machines were unlike its driver's, and the only suitable one was busy. It made way for another stalled job, which did not take its workers.
So the queue started it on the same machines, and it made way again, for as long as both waited.

**Cause.** The other job was thought able to use machines that did not suit it either, and more workers than its `workers=`.

**Fix.** Only those that a rollback could give it count. The same goes for a quarantine that ends early for a waiting job.

**Cost.** None.

**Test.** `a_job_on_unlike_machines_does_not_keep_making_way_for_one_that_cannot_use_them`, in `controller/src/tests/memory.rs`.
