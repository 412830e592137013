# A resume that was refused damaged another job's output first

Reports: saved 25.

**How it showed.** A script with no declared state was resumed while its path held another job's store. It rewrote that store before it was refused, and the other job failed.

**Cause.** It relied on the comparison with the record, which is lenient for an export.

**Fix.** An output that the record has already must be this job's by its manifest, or be named in the export. That is checked before anything is written.

**Test.** `test_a_resume_that_is_refused_leaves_another_jobs_output_alone`, in `python/tests/test_output_owners.py`.
