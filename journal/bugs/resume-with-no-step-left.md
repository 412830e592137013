# A resume with no step left kept a temporary from before the loop

Found by an independent tester (a model), on drivers.

**How it showed.** It reported a peak of 0 in place of 32.

**Cause.** Liveness was judged as if a step always followed a point.

**Fix.** A point holds the numbers and values that steps assign and the script reads after its loop. If no step follows, they are set, and any other such variable refuses to be used.

**Cost.** A few more numbers in each point.

**Test.** `test_a_resume_with_no_step_left_has_what_the_last_one_assigned` in `python/tests/test_restored_variables.py`.
