# A new leader paused the job to save what it had just restored

**Found by** [the rehearsal for 3 TB](../three-terabytes.md), on 50 machines.

**How it showed.** The leader was lost 5 s after a rollback. The next one at once paused the job for a save of 40 s, which held one step more than the save before it.

**Cause.** A new leader takes all the time since the saved checkpoint to be progress. It knows that the job stood still during that save only within the attempt that paused, so after a rollback it counted the 36 s of the save too.

**Fix.** It counts from the latest rollback, if that is later, as the old leader did.

**Test.** `a_new_leader_counts_progress_from_the_rollback_and_not_from_a_long_save_before_it`.
