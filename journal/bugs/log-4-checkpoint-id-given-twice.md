# After an old log, a checkpoint id was used twice, and the answer was wrong

Reports: log 4.

**How it showed.** A controller came back on a backup, and the job went on. Packs of the forgotten history counted as a new checkpoint's three
copies. A worker died, the job loaded them, and the driver exited with 0 and a wrong answer.

**Cause.** Checkpoint ids followed from the log alone, so an older log gave the same ones again. Only `stencil recover` skipped any.

**Fix.** Each leadership draws a random incarnation, which every command carries. When it changes, each job's ids jump by a random amount of up to
2^40, so no leader has to know that its log is old. A new checkpoint's id is also above all that the stores are seen to hold. A lost history's packs
are therefore deleted when the job next begins a checkpoint, and no sooner, since a job that cannot go on may yet be given the right log.

Attempts and positions are given out twice too. A worker that holds grants which no leader of this log gave now causes a rollback, even if the new
history has come as far. A worker also no longer turns away the halos of an attempt that is below one of the lost history.

**Cost.** Nine more bytes in each log entry. The formats of the log and of messages change, and that of packs does not. Ids are no longer consecutive.

**Test.** `controller/src/tests/old_logs.rs`: `no_id_of_a_lost_history_is_given_again_*`, `what_a_lost_history_left_*` and `a_worker_that_ran_orders_*`.
