# `stencil why` blamed an MPI rank that only waited

Found by an independent tester (a model), on operations.

**How it showed.** Rank 1 slept and rank 0 waited for it at a barrier. `why` said that partition 0 was furthest behind.

**Cause.** One task on each worker runs all its ranks, so every worker was in the same task.

**Fix.** That task gives its worker a function that lists the ranks which are not asleep in MPI, from their shared memory. `why` names those, and [the account](../account.md) counts them.

**Cost.** One small allocation for each worker and iteration.

**Test.** `testing/known_issues/operations/why_blames_a_rank_that_waits.py`.
