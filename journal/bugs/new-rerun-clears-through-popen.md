# A script that was run again deleted its output through `os.popen`

Reports: new, from the review of [the guard on finished files](new-rerun-clears-a-finished-output.md).

**How it showed.** A submitted script began with `os.popen("rm -rf out")`, and was killed after its job. The rerun removed the finished output.

**Cause.** Programs that libraries start are allowed, and `os` counted as a library.

**Fix.** What `os` starts counts as the script's.

**Cost.** A program that an installed package starts is still allowed.

**Test.** `test_a_script_that_is_run_again_after_its_job_cannot_clear_away_its_files` in `python/tests/test_exports.py`.
