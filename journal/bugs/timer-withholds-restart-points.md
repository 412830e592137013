# A loop with a watchdog or a heartbeat made no restart points

**Who found it.** An independent tester (a model), on the fixes of drivers.

**How it showed.** The driver warned that a thread had not finished its work, and the rerun began at step 0.

**Cause.** Any timer that the loop had armed counted as unfinished work.

**Fix.** One does not count if its function takes nothing and arms a timer itself, or once a timer with the same function and arguments has ended before it was due. Others still do, since they may write a step's output later.

**What failed.** The first fix ignored arguments. Another tester showed that it skipped a step's delayed save, if that could try again by a timer.

**Test.** The cases `watchdog` and `heartbeat` in `python/tests/test_ordinary_loops.py`.
