# After recovery from a lagging log, a running driver hung

Report: log 15.

**How it showed.** After `stencil recover` from a log that lagged by a second, a submitted driver reconnected and waited for ever. `stencil why` said only that the job waited for its driver.

**Cause.** A driver forgets what is committed, and never sends again what was accepted. It took the highest counts that it had heard, and so did not notice lower ones.

**Fix.** The reply to a reconnection says how much is accepted, committed, saved and stored. The driver compares that with what it was told, before it sends anything,
and stops with the reason if the log has less. Lost commits alone do not stop it, unless it has fetched after them: the workers repeat those. The leader runs a submitted driver again if its last output has that reason, whatever its exit code.
A failover cannot set this off: the reply comes from a leader that has applied all earlier commits, and that a quorum confirmed after the request. The simulator's drivers make the same check.

If the log has lost a checkpoint that the driver had waited for, the driver fails the job instead. It may have changed files that the repeated kernels read, and a rerun would hide that.
The workers may save the same statements anew before the driver reconnects, and the first fix then gave a wrong answer. So the job also fails if the log lags, and has no statement from after that wait.

Only that driver knows of the lost checkpoint. For a job whose driver has died too, see [lost save](new-lost-save-reads-a-changed-file.md).

**Cost.** The wire format changes, and so does the log's version. A job that may have lost such a checkpoint fails even if no file changed.

**Tests.** `a_submitted_driver_is_run_again_after_recovery_*`, in `cli/tests/cluster/by_hand.rs`, and `a_driver_goes_on_only_with_a_log_*` and `a_checkpoint_that_an_older_log_*`, in `client/src/session/tests.rs`.
