# A model with few messages went minutes without a checkpoint

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** With one sum in each step of 0.5 s, there was no checkpoint and no output after 45 s.

**Cause:** The first iteration had 256 sends, and no later one fewer than 64.

**Fix:** The first has one. A budget falls below 64 while the ranks themselves run for more than about a second, which rank 0's worker
reports with the printed text.

**Cost:** Three more short iterations at the start. With a small budget, ranks that reach a long computation at different logical times may
do it in different iterations, one after the other.

**Test:** `test_a_model_with_slow_steps_is_saved_every_few_steps`, in `python/tests/test_mpi_progress.py`.

**Not chosen:** Going by the driver's time for the iteration would let slow saves drive the budget down to one send.
