# A resume kept another run's records in a history file

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** A second experiment wrote over a history file of over 1 MB. The first one's export then resumed with exit 0, and 348 of
its 3,000 records were the other's.

**Cause:** The store keeps a growing file as a hard link. The resume cut that to its old length, gave it its old time, and only then
compared its length and its time.

**Fix:** Ranks note a checksum before they first write to a file in a period, and a rollback or a resume compares that before it changes
anything ([the design](../mpi-resume-checks.md)). A program that was linked earlier notes none. Its long files are refused if they are newer
than the store's last note, which misses a file that ranks were writing when their job was cut off.

**Cost:** A rank reads each file once more that it changes again after a checkpoint. A rollback reads those files once, and a resume twice.

**Test:** `test_a_history_that_was_written_over_is_refused_until_it_is_put_back` and `test_a_resume_does_not_discard_another_runs_file`, in
`python/tests/test_mpi_resumes.py`.
