# The export of a resumed job forgot the driver's later files

**Found by** an independent tester (a model), on Slurm, exports and submitted scripts.

**How it showed.** A driver kept a running total in a file. After export, resume, export and resume, it took a later step's total, and gave 128 for 67.

**Cause.** The marks beside the driver's files were looked up only for the job that had made the export.

**Fix.** An export lists the jobs that led to it, up to 1,024, and the marks of each count.

**Test.** `test_a_second_export_remembers_what_the_first_job_went_on_to_replace` in `python/tests/test_resumed_files.py`.
