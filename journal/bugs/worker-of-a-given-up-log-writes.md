# A woken worker of a log that was given up overwrote a later job's results

**Found by** an independent tester (a model), on zones, durable nodes and restored logs.

**How it showed.** A machine was paused with a file open, and the cluster was started afresh. A new job wrote that file and finished. The machine woke, and the file had the old job's text.

**Cause.** A job fences the others that its log knows to be over. It left unknown ones alone, since another cluster may share the folder.

**Fix.** Workers mark their stores with the cluster's id and its controllers' addresses, which outlast its logs. An unknown job with that mark is fenced. Its copies are kept.

**What failed.** The first mark was the id alone. A second tester (a model) ran a copy of the cluster beside it, whose job fenced a live one. So a log that is given up together with its controllers' addresses is still not fenced.

**Test.** `test_nor_those_of_a_job_under_a_new_log`, in `python/tests/test_woken_workers.py`.
