# Reruns piled up captured arrays, until no driver could open the job

Reports: log 6, driver 30.

**How it showed.** A script with a `State` captured 90 MiB of forcing at each step. After three kills of its driver, the leader's answer to a new one outgrew a frame, and every rerun ended with code 4.

**Cause.** A `Shipper` discards only what it has shipped itself. What a dead driver had left, in the steps that its successor skipped, stayed for good.

**Fix.** A driver discards the pieces of all snapshots when it opens its job, and again when it skips to a restart point. No block is open at either place, so none is cut, and its `Shipper` is new, so it ships whatever it uses.
While it catches up, only the net difference is kept, and that is sent afterwards. So a refused driver changes nothing, and a rollback finds the old pieces before that statement, as with any sweep.
Kernels' sources, the files of set-up calls and the marks of cached inputs stay.

**Cost.** A new driver sends an array again if none of the steps that it repeats has used it.

One step could still [hold more than a frame](log-6-one-step-outgrows-a-frame.md), which was fixed later.

**Tests.** `test_a_driver_discards_the_arrays_that_earlier_ones_left` in `python/tests/test_reruns.py`. `test_a_new_driver_leaves_the_files_of_a_set_up_call_in_the_job` and `test_a_rollback_finds_its_arrays_*` in `python/tests/test_input_files.py` guard what must stay.
