# A rerun repeated an update of a file that was open during a fetch

**Who found it.** An independent tester (a model), on files.

**How it showed.** A sum in a mapped file gave 3384 for 2880.

**Cause.** The comparison of a repeated update was dropped if the file was open at the next call.

**Fix.** The comparison waits until the file is closed, or the iteration has ended. So the rerun is refused, though only after it has changed the file.

**Test.** `test_an_update_that_spans_a_fetch_is_compared` in `python/tests/test_repeated_steps.py`.
