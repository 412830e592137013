# A first mean with no `start` lay in the wrong file

**Found by** an independent tester (a model), on labelled data.

**How it showed.** In days since 1900, January 2000 went into the file of 1950. After a resume, January's mean went into February's.

**Cause.** The default start of 0 was believed however distant, and an unknown start put the middle of the mean at its end.

**Fix.** Among dates, 0 is believed only within 366 days of the first record. A mean with no known start goes by the moment before its end. Requiring `start` would have refused every script that relies on the default.

**Cost.** A first mean of over a year needs `start=0`. A run that begins within a year of the date in its units, but not at it, cannot be told from one that does, and must give `start`.

**Test.** `test_a_first_mean_does_not_reach_back_to_a_distant_date` in `python/tests/test_times.py`.
