# After a change of clock, a resume took the older export

Reports: scale 5.

**How it showed.** A job was exported under a leader whose clock was ahead, suspended, woken and exported again. A resume took the first.

**Cause.** A run was named and ordered by the time at which it last left the queue.

**Fix.** A run is named by the job's random incarnation, and ordered by [descent](saved-4-another-runs-export.md). A suspension does not end it. A failure or a recovery begins a run that descends from the saved checkpoint.

**Test.** `a_jobs_exports_follow_each_other_whatever_the_clocks_say` and `exports_without_descent_are_chosen_only_where_clock_and_iteration_agree`.
