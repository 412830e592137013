# The export of a script's second job went to its first

Reports: driver 8.

**How it showed.** A sweep's second job was exported. With `--resume-from`, the unchanged script's first job went on from those fields, and exited with 0.

**Cause.** The exported name was given to the script's first job, and an export did not say which job it was of.

**Fix.** An export records its job's number in the script. The controller refuses it to a job that has the name only for coming first, and the message gives the option that works, `--job-number`. Giving it to the same number unasked would be a guess too: a script from which the finished members were removed would begin the exported one afresh, over its output. The jobs of a pool have no order, so their exports need the option too. An earlier release's export has no number, but that release called the Nth job `NAME-N`, and the export's folder shows whether its cluster had run that many jobs. Where a script names its own jobs, a later one that asks for the name of the export is refused, so the mistake is at least reported.

**Cost.** One more option, and a field in the description. An earlier export of a lone job that was called like `run-2`, and was not among its cluster's first, needs `--job-number 1` once. An earlier export of a later job that had a name of its own, or a random one, cannot be told from a first job's beforehand. It goes to the first job unless the option is given, and with a random name [it is refused if the script has several](driver-8-old-unnamed-sweep.md).

**Test.** `test_the_export_of_a_later_job_goes_only_to_the_job_that_is_named`, `test_a_later_job_with_the_exports_name_shows_that_the_first_was_given_it`, `test_the_export_of_a_pools_job_goes_only_to_the_job_that_is_named`, `test_an_earlier_releases_export_is_known_for_a_later_jobs_by_its_name` and `test_a_submitted_script_is_told_which_of_its_jobs_is_resumed`.
