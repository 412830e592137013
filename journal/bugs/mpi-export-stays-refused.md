# An export stayed refused after its damaged file was put back

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A history file was emptied by mistake, and replaced by its archived copy. Each resume still said that it had been
shortened. If it had been edited, the resume also replaced the good copy.

**Cause:** The resume always read the store's hard link, which led to the damaged file.

**Fix:** If that link does not give the noted checksum, the file that now has the name is tried in its place.

**Cost:** None.

**Test:** `test_a_history_that_was_written_over_is_refused_until_it_is_put_back`, in `python/tests/test_mpi_resumes.py`.
