# The export of a script's second job went to its first

Reports: driver 8.

**How it showed.** A sweep's second job was exported. With `--resume-from`, the unchanged script's first job went on from those fields, and exited with 0.

**Cause.** The exported name was given to the script's first job, and an export did not say which job it was of.

**Fix.** An export records its job's number in the script. The controller refuses it to a job that has the name only for coming first, and the message gives the option that works, `--job-number`. Giving it to the same number unasked would be a guess too: a script from which the finished members were removed would begin the exported one afresh, over its output.

**Cost.** One more option, and a field in the description. Exports from earlier releases have no number, so they go to the first job unless the option is given.

**Test.** `test_the_export_of_a_later_job_goes_only_to_the_job_that_is_named` and `test_a_submitted_script_is_told_which_of_its_jobs_is_resumed`.
