# An unknown first bound was shown as the date of the units

Reports: none; found in the review of first mean.

**How it showed.** In a `noleap` calendar, or a standard one from the year 1, xarray showed a mean of a few days as one of a century.

**Cause.** It decodes NaN as zero wherever it uses `cftime`.

**Fix.** If the times are dates, an unknown lower bound equals the upper one. The record then claims no time that it does not cover, and has no weight in a mean over bounds.

**Test.** `test_an_unknown_first_bound_is_not_shown_as_the_date_of_the_units`.
