# A resume with other time units redated earlier records

**Found by** an independent tester (a model), on labelled data.

**How it showed.** 25 January read as 2 January. Another fill value unmasked land.

**Cause.** The new attributes were written over the old numbers.

**Fix.** Units, calendars, fill values, packing, flags and the order of coordinates are compared with the store's own metadata, and a change is refused by name. Other spellings pass.

**Cost.** A resume can no longer correct a field's `units` in the same output.

**Test.** `test_a_resume_cannot_change_what_earlier_records_mean` in `python/tests/test_resumed_outputs.py`.
