# New folders above an output were not synced

Reports: saved 34 (its half about output).

**How it showed.** Under strace, only the store's own parent was synced, so a power cut could lose the way to records that had been shown.

**Cause.** The folders were made with `mkdir(parents=True)` alone.

**Fix.** Each takeover syncs all the store's ancestors on its file system.

**Test.** `test_new_folders_above_an_output_are_synced`, in `python/tests/test_output_owners.py`.
