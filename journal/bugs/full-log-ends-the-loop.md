# A logger on a full disk ended a resumable loop

**Who found it.** An independent tester (a model), from reading the code.

**How it showed.** `OSError` came out of `job.steps`, although `logging` itself only reports it.

**Cause.** The flush before a restart point let it through.

**Fix.** That flush ignores it. A regular file that cannot be flushed still withholds the point.

**Test.** The case `full log` in `python/tests/test_ordinary_loops.py`.
