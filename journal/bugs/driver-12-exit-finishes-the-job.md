# A script that exited with an error finished its job, and lost its checkpoint

Reports: driver 12.

**How it showed.** Under plain `python`, with no `with` block, `sys.exit("the file is missing")` at step 100 of 1,000 marked the job
finished. It could be neither retried nor exported.

**Cause.** Python tells exit handlers nothing of a `SystemExit`, so the handler took every one for success.

**Fix.** The script's outermost frame shows whether it ran to its end. If not, the code comes from `sys.exit`, which is wrapped while a job
is open outside a block. That misses `raise SystemExit` and `from sys import exit`. In those cases Python writes all output and waits, and a
handler of the C library, which is given the real code, finishes or fails the job. That handler waits for a minute at most, and then exits
with 4.

**Cost.** A job that the C handler finishes has all its records written, but its outputs' hidden workspaces stay. For the later records of a
longer run that it was resumed from, see [the bug that this led to](new-failing-exit-drops-records.md).

**Test.** `test_a_job_without_a_block_ends_as_the_script_exits`; `test_an_exit_with_an_error_exports_the_work_of_a_temporary_cluster`.
