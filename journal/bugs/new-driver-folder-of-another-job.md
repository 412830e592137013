# A submitted driver ran in the folder of an earlier job with the same id

Reports: the review of [log 4](log-4-checkpoint-id-given-twice.md).

**How it showed.** The controllers were started on empty folders, and the nodes kept theirs. The next submission was job 0 again. Its script found
the files that the earlier job 0 had left in its working folder, and overwrote that job's results.

**Cause.** A node named the folder by the job's id alone, and kept what was in it for a driver that is run again.

**Fix.** The folder holds a mark with the job's random incarnation. One with other contents is first renamed to `JOB-ID.earlier-N`.

**Cost.** The order to start a driver has a new field.

**Test.** `a_job_neither_finds_nor_overwrites_*`, in `node/src/server/driver.rs`.
