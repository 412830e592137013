# A submitted resume lost the large results that its set-up cleared

**Who found it.** It was a known issue.

**How it showed.** The resume was refused, but the files of the skipped steps were gone by then.

**Cause.** Removed files were set aside only if `stencil run` had said that the job was resumed.

**Fix.** A submitted script sets them aside too, until its job shows that it has no export.

**Cost.** What a submitted script removes before its job frees no room until that opens.

**Test.** `test_a_submitted_resume_keeps_the_large_results_that_its_set_up_clears` in `python/tests/test_resumed_files.py`.
