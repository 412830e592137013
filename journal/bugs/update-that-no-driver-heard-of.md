# A resume repeated an update that no driver had heard of

**Found by** an independent tester (a model), on exports and upgrades.

**How it showed.** A driver launched 100 steps without waiting. Tasks updated a file from step 60 on, and the allocation was lost at step 70. A resume from an early export exited with 0, and gave 60 for 40.

**Cause.** Only the driver left the mark of an update, when it took the controllers' news. It takes none while it is blocked, or gone.

**Fix.** The task leaves the mark, before its change: its job, its place in the record, and what was there. A worker does not know its job's ancestors, so each path keeps the marks of the last 16 jobs, and each resumed driver notes which export it began from. The driver still marks an update whose task has not, as when the workers belong to another account.

**Cost.** A worker syncs one mark for each file that its job is first to change, unless the task only makes it or removes it unread. It begins at most 256 for each kind of change. It looks for a mark once for each path that it changes, and a resumed driver does so for each path that the job uses.

**Test.** `test_an_update_is_known_though_no_driver_has_heard_of_it` in `python/tests/test_changes_after_exports.py`.
