# A resume took what tasks did after the export for the past

**Found by** an independent tester (a model), on exports and upgrades.

**How it showed.** A job was exported at step 4, went on to step 9, and was resumed unchanged. It exited with 0 and a wrong answer if, after the export, a task had read and removed a result or an input (10 for 110), had acted once and made a marker (10 for 110), had begun a log that is read (45 for 25), or had replaced a file that the script reads (416 for 713).

**Cause.** The mark of a later change was compared only if the resumed tasks read the file and then changed it. A look, a file that is gone, an addition and the script's own read were never compared.

**Fix.** [Tasks mark](update-that-no-driver-heard-of.md) their job's first change and first removal of a file. The resumed driver compares with those marks whatever its tasks first find, and what the script reads. A log counts only if it is read.

**Cost.** A task that skips a result because it exists makes the same calls as one that acts once and leaves a marker. Its resume now fails until the results from after the export are removed.

**What remains.** These make the same calls as sound and common programs, so they are let through:
- A task removes a file that it has not read, and the resumed one finds none. So does a kernel that deletes its old snapshots, and nothing holds those to put back.
- A task reads a file that it would otherwise have made. So does a kernel with a cache.
- The script only asks whether a file exists.

No mark is left for a file that a task makes without asking for it first, since every result would need one. The script's programs and compiled code are not compared with the marks.

**Test.** `python/tests/test_changes_after_exports.py`.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
