# A resume left holes in NetCDF files that are split by dates

**Found by** an independent tester (a model), on outputs.

**How it showed.** A user deleted the files of February to April, and resumed from January. The job computed those months, exited with 0, and wrote none of them. A backup's file that was cut short stayed short, and was not refused if its missing records were from before the export.

**Cause.** [The fix for archived files](resume-deletes-later-files.md) took a record for present if its digest agreed, whether or not any file had it.

**Fix.** Such a record is written again, in the workspace, and its file appears once it is whole, or when the output is cut back into it. Nothing is withdrawn. A file that has the output's own header and ends before a record from before the export refuses the resume.
Withdrawing the records instead would have deleted sound later files, which a resume that then fails does not replace.

**Cost.** Nothing tells a moved file from a deleted one, so an archived file from after the export comes back, with the same bytes. One that is gone, and began before the export, stays gone.

**Tests.** `test_files_that_are_gone_or_cut_short_are_written_again` and the one after it, in `python/tests/test_resumed_outputs.py`.
