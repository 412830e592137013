# A move could give partitions to a node that was stopping

**Found by** a model, from reading the code.

**How it showed.** In the controller's tests, `stencil move --count`, and a move of named partitions with no `--to`, gave partitions to a worker that was away,
or whose node had had SIGTERM. That is possible until the drain's own patch is logged, which waits for any absent worker. The node then has more to hand over within its notice.

**Cause.** Only a worker that `--to` named was checked. The planner picked among all the job's workers.

**Fix.** One rule says which workers are unfit, and the planner is told to avoid them. They may still give partitions up. The rule now also covers a machine that is unlike the driver's.

**Test.** `a_move_gives_nothing_to_a_worker_that_is_away_or_whose_node_is_stopping`, in `controller/src/tests/patches.rs`.
