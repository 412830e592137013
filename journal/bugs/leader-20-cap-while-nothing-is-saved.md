# A capped job goes past its cap while no checkpoint can be saved (open)

Reports: leader 20.

**How it shows.** With two of four disks full and a cap of 3 s, one failure undid at least 49 s of committed work.

**Cause.** The leader [lets go of the cap](../../docs/checkpoints.md#the-cap-on-lost-work) once it finds that nothing can be saved, as when two checkpoints in a row have failed.

**Why it stays.** The cap limits what is committed beyond the saved checkpoint. While that checkpoint cannot move, a job that goes on must pass its cap, and one that keeps its cap must stop, against [promise 9](../../docs/promises.md#9-jobs-progress-with-no-operator).
We chose to go on, since the work that is lost can be computed again. The job says why nothing is saved, and its cap returns with the next checkpoint.

**Not tried.** To hold the job instead, always or as an option, would only break the other promise. The argument does not show that the leader lets go only when no checkpoint at all could be saved.

**Test.** `leader/cap_is_dropped_when_saves_fail` among the known issues.
