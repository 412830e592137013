# A first mean with no `start` lay in the wrong file

**Found by** an independent tester (a model), on labelled data.

**How it showed.** In days since 1900, January 2000 went into the file of 1950. After a resume, January's mean went into February's.

**Cause.** The default start of 0 was believed however distant, and an unknown start put the middle of the mean at its end.

**Fix.** Among dates, 0 is believed only within 366 days of the first record. A mean with no known start goes by the moment before its end. Requiring `start` would have refused every script that relies on the default.

**Cost.** A first mean of over a year needs `start=0`. A run that begins within a year of the date in its units, but not at it, must give `start`.

**A later start.** Its first record cannot be told from that of a run that begins at 0. Its second can: if the first mean took over 1.25 times as long for each sample, and for each unit of weight, even with one more sample, that `write` is refused (`test_a_first_mean_does_not_begin_before_its_run`). Nothing tells if there is one record, or if only the workers know the times or weights.

**Test.** `test_a_first_mean_does_not_reach_back_to_a_distant_date` in `python/tests/test_times.py`.
