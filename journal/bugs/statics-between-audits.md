# State in a static could matter between audits

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** A C kernel counted its calls, and used the count only in step 50. The job gave another sum than a serial program, with no error.

**Cause.** Only a kernel's 1st, 2nd, 4th, 8th... task was audited.

**Fix.** Every task runs again in [a twin](../checking-every-task.md), once any has changed its library's memory. The bug stays open for the libraries that [can have none](../checking-every-task.md#what-has-no-twin).

**Cost.** Kernels with static scratch space take [over twice as long](../checking-every-task.md#what-it-costs).

**Test.** `test_state_that_matters_in_one_step` in `python/tests/test_every_task.py`. `testing/known_issues/answers/static_matters_between_audits.py` shows the rest.
