# A file that named no calendar was read in the model's

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A reanalysis in hours since 1800 was 49 days off in a noleap model.

**Cause.** That was the documented rule. CF and xarray say that such a file has the standard calendar.

**Fix.** It now has that, unless its units are impossible there. The driver says so if the two readings differ.

**Cost.** A file that relied on the old rule needs the attribute `calendar`.

**Test.** `test_a_file_that_names_no_calendar_has_the_standard_one` in `python/tests/test_times.py`.
