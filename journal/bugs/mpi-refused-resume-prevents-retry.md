# A refused resume made `stencil retry` fail

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A failed job's export was refused for a missing output. With the output back, the retried job failed with "this attempt
is over".

**Cause:** The resume fenced off all earlier jobs before it made its checks.

**Fix:** It checks first. Earlier ranks may then still be running, so a refusal counts only if the store gained no note meanwhile, and the
checks are repeated behind the fence.

**Cost:** None.

**Test:** `test_a_job_can_be_retried_after_a_refused_resume`, in `python/tests/test_mpi_resumes.py`.
