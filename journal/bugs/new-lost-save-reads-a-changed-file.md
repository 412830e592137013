# After a recovery, repeated kernels read a later input file

Reports: lost save, the rest of [log 15](log-15-driver-hangs-after-recovery.md).

**How it showed.** A script waited, and changed its forcing. Its driver died, and `stencil recover` went back to a log from before that wait. The job finished with a wrong answer.

**Cause.** The workers repeated the unsaved kernels at once. Only the dead driver knew of the lost checkpoint, and the log did not even say that kernels read files.

**Fix.** A driver says that its kernels can read files before it issues the first. After a recovery, such a job treats its unsaved work as [a retried one](driver-2-input-files-read-again.md) does, and runs nothing.
A new driver writes the files again as it catches up, and the job then goes on. Uncommitted statements are dropped when it opens the job, since it would wait for them. If the old driver returns, the job goes on at once, and that driver checks the log.

**Cost.** One more message on each connection of such a job, and one log entry. Both formats change. Even after a recovery that lost nothing, such a job repeats its work only once it has a driver, and an export of it may wait until it is suspended.

**What remains.** A rerun cannot bring back contents that the script never wrote. A job does not wait if it has a restart point or a withheld answer after its checkpoint, or its driver was catching up with uncommitted statements: a rerun would skip the writes, or need the workers.
Those could only be failed, and nothing shows which should be. The stores' packs were considered, and not tried: a checkpoint that the log has as pending may or may not have been saved, one may write no pack, and its holders may be away.
To fail every such job at the recovery, with the remedy, was coded, and undone. It failed a job with a `State` and an input that never changed, after a recovery from a whole log, which is right today. The log cannot tell that from one that lagged. And the known issue's script still gave 120 for 111, since its job does wait.
Logging what each launch's files hold was not tried. It would need their names and a hash at every launch, and computed names would still escape.

**Test.** `recovered_kernels_that_read_files_*`, in `controller/src/tests/old_logs.rs`, and `every_connection_hears_that_kernels_read_files_*`, in `client/src/session/tests.rs`.
