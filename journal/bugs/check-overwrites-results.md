# A check overwrote the user's real results

Found by the project's own review, and shown by an independent tester (a model), on guards.

**How it showed.** `stencil run --check` on a small case replaced a file in `results`, which was a link to another folder.

**Cause.** Each run had a copy of the working directory, and shared everything else.

**Fix.** Every observer in a check sends a change of a file that the check has not made to a private copy (`crates/paths/src/shadow.rs`). New files are deleted after each run.
Outputs go to a private place from the start: the first attempt left them to the observers, and a real store's chunks were still replaced.

**What remains.** Static programs and unwatched folders are not covered.

**Cost.** A run copies each shared file that it updates in place, however large.

**Test.** `python/tests/test_checked_files.py`.

**What it made worse.** [Some sound scripts failed the check](check-fails-sound-scripts.md).
