# An MPI export was useless once an output had been archived

**Found by** earlier testing. It was a known issue.

**How it showed.** A model's first year was moved to an archive. The resume of a later export was refused, although no rank would open that year again.

**Cause.** A model may read any file that it has written, and the resume could not know which.

**Fix.** It no longer has to know. It goes on without a missing output, and lists it in the store. A restored rank fails the job, with that name, before any call that would have found the file:
an opening, a change of its name, `stat`, `access`, or a listing of its folder. So no rank takes it for a file that never was.
The resume is still refused before it changes anything if the file was open at the export, or if the store knows that ranks used it afterwards. So it is if an output has other contents, which may be another run's.

**Cost.** While any output is missing, a rank's `stat` and `access` calls are trapped too. That was not timed.

**What remains.** A need that shows only later fails the job after the later files have been undone. Put the file back, and resume from the same export.
A program that 82057b98 or an earlier commit linked makes no such check, so its export still needs every output.

**Test.** `python/tests/test_mpi_archives.py`.
