# A script that was run again deleted its output through `ctypes` or a package

Reports: deleted output.

**How it showed.** A submitted script began with C's `system("rm -rf out")`, or with a package that starts `rm`, and was killed after its job. The rerun removed the finished output.

**Cause.** [The guard](new-rerun-clears-a-finished-output.md) did not listen to `ctypes`, and allowed every program that a package starts.

**Fix.** It stops a script that looks up `system`, `popen`, `unlink`, `unlinkat`, `remove` or `rename` in the C library. It stops a package's command that has `rm`, `unlink` or `-delete`, and names a path that this run has not made.

**Cost.** Those scripts are not run to their end (*rest of killed script*), even if the call would have been harmless.

**What remains.** To stop every program of a package was coded, and undone. It refused `platform.platform()`, `platform.processor()` and `ctypes.util.find_library`, with which a rerun is right today.
So a package's other programs are still allowed, as are its own use of `ctypes`, and an `rm` whose path depends on `cwd=` or on a shell's variable. And a compiled library's own calls raise no event (`testing/known_issues/saved/rerun_after_its_job_deletes_the_output.py`).

**Test.** `test_a_script_that_is_run_again_after_its_job_cannot_clear_away_its_files` and `test_packages_may_start_harmless_programs_in_a_script_that_is_run_again`, in `python/tests/test_exports.py`.
