# Other exports stopped the periodic ones

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** A job was also exported elsewhere, more often than its period. The periodic folder still held iteration 27 when the job was at 1,201, with no event. Exports that failed did the same.

**Cause.** Every export restarted the period, and marked its checkpoint as exported, whatever its folder.

**Fix.** Only an export to the periodic folder does so. A periodic export that is due takes turns with requests, so that an unbroken series of those cannot keep it out.

**Cost.** A requested export may wait for one periodic export.

**Test.** `exports_to_other_folders_do_not_put_off_the_periodic_ones` in `crates/controller/src/tests/exports.rs`.
