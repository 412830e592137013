# A restored cluster deleted the exports of the history that it had lost

Found by an independent tester (a model), on backups and recoveries.

**How it showed.** A cluster's folder was put back from a copy, and its job was exported to the same folder as before. Exports made after the copy were deleted, if the new checkpoint's random id happened to be higher.

**Cause.** Exports of one run were ordered by their checkpoints' ids. A recovery begins another run, but a log that is merely old cannot know that it is.

**Fix.** Every leader already passes over a random number of checkpoint ids. The job now remembers which, and each export lists them. An export whose checkpoint is among them is neither replaced nor outranked, so a resume from that folder asks which one is meant.

**Cost.** A description has two more numbers for each change of leader. An export from before the last 1,024 is left for the user to delete.

**Rejected.** A new run for each leader would leave one export behind at every failover.

**Test.** `an_export_neither_replaces_nor_outranks_one_whose_checkpoint_its_log_never_had` in `crates/checkpoint`, and `exports_of_two_continuations_of_one_log_outrank_only_those_from_before_they_parted` in `crates/controller`.
