# A second export forgot the harm for which one resume is refused

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A resumed set-up wrote a file again that step 2 had rewritten, and step 8 read it. With one resume that was refused, but with a second export in between the run gave 10 for 110. A log with repeated lines gave 64 for 55.

**Cause.** The second export named the version that the resumed job had left, as if that were the result.

**Fix.** It keeps the first export's line for a file that only the resumed set-up has written since, and for a log that holds lines twice.

**Test.** `test_a_second_export_remembers_such_harm`, in `python/tests/test_resumed_results.py`.
