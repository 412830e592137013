# The folders above a new export were not synced

Reports: saved 34, for exports.

**How it showed.** Under strace, the parent of the folder that `stencil export` made was never synced, so a power cut could lose the export.

**Cause.** `tidy` synced only the export and the folder that holds it.

**Fix.** It syncs all the folders above, before it removes an earlier export.

**Test.** `the_folders_above_a_new_one_are_synced`.
