# An earlier release's export of an unnamed later job went to the first

Reports: rest of driver 8.

**How it showed.** A sweep's first job went on from the second's fields, and the script exited with 0.

**Cause.** Such an export has no number, and its job's name was random. Its id says nothing either, since each job may have had a cluster of its own.

**Fix.** It is in doubt only if the script opens several jobs. So it is refused to a first job that is opened in a `for` loop, or that a later statement of the same block is sure to follow with an unnamed one (`_driver/later_jobs.py`), and otherwise when a second unnamed job is opened. Both messages name `--job-number`. A script with one job carries on.

**What remains.** Otherwise the refusal comes after the first job has run: if the second is under a condition, in a `while` loop or in another function, or if the file can exit. Refusing on such a doubt would refuse scripts that open only one job, which resume rightly.

**Cost.** A script that is given a name is parsed once more. A name that ends in a hyphen and six hexadecimal digits is taken for random. The log and the wire have one more field.

**Why the rest has no fix.** Take the script `if member(1) < 10: member(100)`, where `member` opens an unnamed job and returns its result, and an export of `member(100)` at step 3.

1. This script wrote the export, in its second job. Its first job must not take it.
2. A script with only `member(100)` wrote it, and was then edited into this one. Its first job must take it, since an edited script can resume any export.

The two exports have the same fields, kernels and record. Their names are random, and their ids depend on what else the cluster had run. So the resume has the same inputs in both, and must do opposite things. That the launches differ from the record is true of both.
It serves the second, which makes the first give 302 for 5. It then opens no second job, so nothing is refused (`testing/known_issues/saved/first_job_runs_from_a_later_jobs_export.py silent`). Only the user can say which it is, with `--job-number`.
To refuse both would prevent the wrong answer, but would break the second, which is right today. This rests on what such an export holds, and only one of the pair was exported with that release.

**Test.** `test_an_earlier_releases_export_of_an_unnamed_job_is_not_given_to_one_of_several` and the next in `python/tests/test_exports.py`.
