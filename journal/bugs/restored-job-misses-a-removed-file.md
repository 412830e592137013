# A cluster that was put back missed an input that later tasks had removed

**Found by** an independent tester (a model), on the core.

**How it showed.** Tasks of a lost history read and removed their inputs. The restored job found none, and gave 80 for 2080.

**Cause.** A file counted as possibly changed by its own time, and an absent one has none.

**Fix.** An absent path goes by the time of its nearest folder. A task that only makes a new file there is not refused.

**Cost.** Once the log has gone back beyond the job's copies, a look for a file that never existed can be refused too. The error's remedy ends that.

**What remains.** If the lost history finished the job, [its store is gone](older-log-repeated-updates-of-files.md). A mark that outlasted every job would show that, but would stay in users' folders for good. It was not tried.

**Test.** The second in `python/tests/test_files_of_stopped_jobs.py`, one case of which is expected to fail.
