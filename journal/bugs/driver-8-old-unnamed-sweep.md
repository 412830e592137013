# An earlier release's export of an unnamed later job went to the first

Reports: rest of driver 8.

**How it showed.** A sweep's first job went on from the second's fields, and the script exited with 0.

**Cause.** Such an export has no number, and its job's name was random. Its id says nothing either, since each job may have had a cluster of its own.

**Fix.** It is in doubt only if the script opens several jobs. So it is refused to a first job that is opened in a `for` loop, and otherwise when a second unnamed job is opened. Both messages name `--job-number`. A script with one job carries on.

**Cost.** Outside a `for` loop the refusal comes after the first job has run. A name that ends in a hyphen and six hexadecimal digits is taken for random. The log and the wire have one more field.

**Test.** `test_an_earlier_releases_export_of_an_unnamed_job_is_not_given_to_one_of_several`.
