# A right resume was refused if a later job asked for the given name

Reports: none; found in the review of driver 8.

**How it showed.** A script with the jobs `spin-up` and `sea` was run with `--name sea`, so the first had that name. Its resume was refused as the second opened.

**Cause.** An export did not say what name its script had asked for, so this looked like a script that had gained a job.

**Fix.** It does now, and a first job that asks for the same is believed.

**Cost.** One more field in exports, the log and the wire.

**Test.** `test_a_later_job_may_ask_for_the_name_that_the_first_was_given`.
