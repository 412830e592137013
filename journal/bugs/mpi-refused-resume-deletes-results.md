# A resume that was refused had already deleted results

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** After a rebuild, a resume was refused for its program. The finished run's 41 files had by then become 7, and its later
export was of no use.

**Cause:** Rank 0 undid the files before any rank tried its image.

**Fix:** Each iteration begins with a phase in which every rank that lacks a process checks its image. In a resume it also restores it on
trial. Inputs that ranks held open are noted in the store, and checked before the undoing too.

**Cost:** One more launch in each iteration. A resume restores each image twice.

**Test:** `test_a_changed_program_or_input_is_refused_before_anything_is_undone`, in `python/tests/test_mpi_resumes.py`.
