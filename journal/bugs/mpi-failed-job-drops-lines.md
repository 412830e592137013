# A failed MPI job dropped what its ranks had printed last

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** Four ranks printed 100 lines each, and one returned 3. Only 20 lines were shown.

**Cause:** Printed text is a part of an iteration's result, and a failed iteration has none. Making the failure's message also consumed the
text.

**Fix:** Each worker leaves its ranks' text in the job's store, and tells the others. Rank 0's worker fails the job once all have, or after
10 s. The driver shows the text before the error.

**Cost:** None.

**Test:** `test_a_failed_job_shows_all_that_its_ranks_printed`, in `python/tests/test_mpi_printing.py`.

**Not chosen:** A failure's message is limited to 64 KB, and goes into every status.
