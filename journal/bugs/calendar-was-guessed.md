# A forcing file that names no calendar changed its meaning

**Found by** a review (by a model) of the upgrade steps.

**How it showed.** 9819ecfa read such a file in the model's calendar, which put a reanalysis 49 days off. The fix read it in the standard one, which moved the records of a file that was made for the model. A notice was printed, but only if the last record's date differed, so times before the units' date changed silently.

**Cause.** Either reading is a guess.

**Fix.** Every record is dated in both calendars. If any differs, the forcing is refused until `file_calendar=` says which is meant. An attribute in the file serves too, but archives are often read-only.

**Cost.** Such a script needs that option.

**Test.** `test_a_calendar_is_not_guessed` in `python/tests/test_ambiguous_labels.py`.
