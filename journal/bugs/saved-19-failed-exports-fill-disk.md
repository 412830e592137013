# One failed export could make all later ones fail

Reports: saved 19.

**How it showed.** The remains of failed exports filled the disk, and each further try added to them.

**Cause.** Earlier folders were removed only after a success.

**Fix.** An export begins by removing its run's unfinished folders. One that fails, or whose job ends, is removed once that is logged. Sealed folders are spared, those in `fields-only/` too. Sealing renames the draft, and removal begins by deleting it, so a late seal cannot pass a folder that is being removed.

**Test.** `unfinished_exports_are_removed_before_the_next_and_are_never_sealed_late`, `a_new_leader_repeats_an_export_in_its_folder_and_a_failed_one_is_then_discarded` and `test_a_failed_export_leaves_nothing_behind`.
