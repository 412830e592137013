# A regridder paired levels against their labels

Found by an independent tester (a model), on labelled data.

**How it showed.** Tracers T, S, O2 went by position to S, T, DIC. Levels in hPa went upside down to those in Pa.

**Cause.** Levels that did not match all counted as another measure.

**Fix.** They are refused if a name is in another place, or if they are proportional once reversed. Any others may be height against pressure, and still go by position.

**Test.** `test_a_regridder_does_not_pair_levels_against_their_labels`, in `python/tests/test_other_coordinates.py`.
