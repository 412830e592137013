# A first mean with no `start` lay in the wrong file

**Found by** an independent tester (a model), on labelled data.

**How it showed.** In days since 1900, January 2000 went into the file of 1950. After a resume, January's mean went into February's.

**Cause.** The default start of 0 was believed however distant, and an unknown start put the middle of the mean at its end.

**Fix.** Among dates, 0 is believed only within 366 days of the first record. A mean with no known start goes by the moment before its end. Requiring `start` would have refused every script that relies on the default.

**Cost.** A first mean of over a year needs `start=0`. A run that begins within a year of the date in its units, but not at it, must give `start`.

**A later start.** Its first record cannot be told from that of a run that begins at 0. Its second can: if the first mean took over 1.25 times as long for each sample, and for each unit of weight, even with one more sample, that `write` is refused (`test_a_first_mean_does_not_begin_before_its_run`). At first that was not checked if the times or weights were values, as under an adaptive time step. The driver now keeps those values, and judges them once it has been told them, or at the end. It never waits for one sooner, since that would change the job's record (`test_nor_does_it_if_the_workers_choose_the_steps`).
That refused a sound mean that was weighted by a volume, as a tester (a model) found. So the second record's weights must add up to its time, in days, hours, minutes or seconds.

**No rule covers the rest.** That is a single record, and values for times with weights that are not the steps. Take a run of February alone that calls `sample()` 28 times and then `write(59)`.
A run of January and February that samples about every other day makes exactly the same calls, and is promised the bounds 0 and 59. With adaptive steps and equal weights, so does a run whose first steps were longer.
Stencil must answer both alike, so only `start=` can tell them apart. `test_the_start_of_a_single_mean_is_not_guessed` is expected to fail.

**An attempt at the rest** refused, as the job finished, any default start that no second record had confirmed. That caught February alone, and adaptive steps from February.
It also refused three of four sound scripts: January alone, one annual mean, and adaptive steps from 0. Writing an unknown bound instead would give their first mean no length. It was not kept.

**Test.** `test_a_first_mean_does_not_reach_back_to_a_distant_date` in `python/tests/test_times.py`.
