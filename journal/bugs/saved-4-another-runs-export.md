# The newest export could be another run's

Reports: saved 4.

**How it showed.** A short trial outranked the later export of a long run, and `open_checkpoint` returned another cluster's job of the same name.

**Cause.** Exports were ordered by when their jobs started, and `open_checkpoint` ignored the folder that it had just written.

**Fix.** Each run has a random number, and an export lists the runs that led to it. The newest is the one that descends from all others, and if there is none the folder is refused. `open_checkpoint` opens the folder that the export reports, and otherwise chooses with the same code as a resume. A failure to look at an export is an error, and no longer hides it. Exports inside an export were ignored. The newest of them is now taken if they all descend from the outer one, as when successive batch jobs are given an export's own folder, and otherwise that folder is refused.

**Cost.** Folders have other names, and the description has more fields. After a trial, or a return to an older export, the user must name an export's own folder or move the others away. Among exports from earlier releases, one follows another only if their clocks and iterations agree.

**Test.** `the_newest_export_is_the_one_that_descends_from_the_others`, `an_export_that_cannot_be_looked_at_is_not_passed_over`, `test_successive_runs_carry_on_and_a_trial_never_outranks_them`, `test_successive_runs_carry_on_in_an_exports_own_folder` and `test_a_job_is_opened_from_the_export_that_was_just_written`.
