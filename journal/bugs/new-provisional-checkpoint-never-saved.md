# A job with a provisional checkpoint and no driver kept its workers for ever

Reports: found in the review of [the fallback](new-unproved-checkpoints-for-input-files.md).

**How it showed.** A job that reads input files lost its third machine, and then its driver. The machine came back, but the job was never suspended, and `stencil status` went on showing the older checkpoint.

**Cause.** A checkpoint began only if there was new work, and the provisional one held all of it. But only a saved checkpoint lets a job be suspended.

**Fix.** A provisional checkpoint counts as unsaved work, both for the schedule and for a suspension. The next one inherits its packs, and has the whole proof.

**Test.** `a_provisional_checkpoint_is_saved_without_new_work_once_a_third_machine_is_back`, in `controller/src/tests/input_files.rs`.
