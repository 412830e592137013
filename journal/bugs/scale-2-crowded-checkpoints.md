# Once the disks had been full, no checkpoint was saved again

Reports: scale 2.

**How it showed.** Nine disks of the advised size were full for a few seconds. About 30 checkpoints failed in the next 160 s, and none was saved.

**Cause.** Every machine that had failed was avoided, so the whole checkpoint went to three, and filled them. They were avoided in turn, for ever.

**Fix.** If three or more machines are avoided, all but the latest are tried again: at once if fewer than three others are left, and otherwise after 2, 4, 8, 16, 24 and so on
failures in a row. Avoiding only a fixed share would have stopped checkpoints wherever more disks than that stay full.

**Cost.** A disk that is still full may fail one more checkpoint after each such chance.

**Test.** `checkpoints_go_on_after_any_number_of_disks_were_full`, in `controller/src/tests/stores.rs`.
