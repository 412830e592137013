# A plain rerun with other arguments removed its job's results

**Found by** an independent tester (a model), on the files of drivers.

**How it showed.** Under plain `python`, a script cleared its results before it was refused, if its arguments had changed or if it gave a program an environment of its own.
And a script that began a job of another name went on among a dead job's results, which its compiled code had been denied to clear.

**Cause.** The note of an unended job was found by the whole command line. Programs got the guard only by inheriting variables. A denial did not stop a new job.

**Fix.** A script finds the notes of all its runs in that folder. `subprocess` adds the guard's variables to any environment. A new job that opens after a denial is refused, and `stencil cancel` is the remedy.

**What remains.** A script that is run from another folder with full paths finds no note. One that is renamed [does now](renamed-script-removes-results.md).

**Test.** `test_nor_a_plain_rerun_with_other_arguments` and `test_no_new_job_begins_among_results_that_it_could_not_clear` in `python/tests/test_resumed_results.py`.
