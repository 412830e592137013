# An export that had lost its description was passed over

Reports: none; found in review.

**How it showed.** The newest export's `stencil.json` was deleted, as by a purge of scratch space. A resume took an older export, and exited with 0.

**Cause.** A folder without that file counted as unfinished.

**Fix.** An unfinished folder has its draft from before its `zarr.json` is written until it is sealed. So one with `zarr.json`, and neither the draft nor the description, is damaged. That is an error unless another export outranks it.

**Cost.** If a machine dies just as it begins to remove an export that failed its last check, the remains are called damaged, and must be deleted or the older export named.

**Test.** `test_an_export_that_has_lost_its_description_is_not_passed_over`. `an_export_whose_seal_has_failed_is_not_taken_for_a_damaged_one` guards unfinished folders.
