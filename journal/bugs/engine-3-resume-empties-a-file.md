# A resumed job emptied a file that had stayed open

Reports: rest of engine 3.

**How it showed.** A kernel kept a file open that it had opened with `"w"`. Its job was exported after three steps, and resumed. The job succeeded, and the file lacked those steps.

**Cause.** [The file's mark](engine-3-buffers-of-libraries.md) names a job, and a resume makes a new one.

**Fix.** Such a kernel is also told which job wrote the export, and at which iteration. If that job's mark names a task of an earlier iteration, the resumed job takes the mark over, and goes on at the file's end.

**Cost.** Two more words in each launch of such a kernel. Lines that the first job wrote after its export stay in the file, as after a rollback (*repeated lines*), and a header that is written on opening is there twice.

**What remains.** A second resume of one export finds the first one's mark, and empties the file, since it holds another continuation (`testing/known_issues/grids/resume_empties_a_file_that_stays_open.py`).
So does any resume if the mark names no task, or if the file is a tar archive, in which nothing after the first end would be read.

**Test.** `test_a_resumed_job_goes_on_in_a_file_that_stayed_open`, in `python/tests/test_open_files.py`.
