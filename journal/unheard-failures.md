# A rerun begins a new job only once it knows that the last one failed

## The problem

[Generated program](breaking-files.md#5000-generated-programs) 3460 gave a wrong answer with no error, in one of three runs of the whole suite. Its workers are killed.
Its driver's Fortran then adds 95 to an input, and the driver is killed too. The replay finds 195 for 100, and rightly fails the job.

[An earlier fix](trail-of-the-driver.md) had the next run ask for the cluster's status, refuse if its job had failed over a file, and otherwise open the job.
But a new worker and a new driver take about as long to start. If the job failed between the question and the opening, that began a new job on the changed file.

Sixteen loops of the program on seven cores gave the wrong answer in 2 of 204 runs. Both times, the cluster listed two jobs of that name: one that had failed over the file, and one that had finished.
In 100 runs the job had failed before the question, and in 102 it had not failed before the opening.

The rule had other holes. `test_unheard_failures.py` forces the first four of these, and each gave 195 for 100.

| The rerun began a new job if | Since |
|---|---|
| The job failed just before it was opened | The question and the opening were two requests |
| The driver had replaced the input without reading it | Only a marked change counted |
| A rerun had been refused, and the job failed after that | Any error counted as telling the user |
| The cluster had forgotten the job, as it does after 128 others | A job that was not listed had not failed |
| No controller led at the moment of the question | The same. Only a leader lists jobs |
| The replayed task raised an error at the changed file | Only the ledger's own failures counted |

## The rule

A driver notes its job in the cluster's folder, and removes the note only when it has seen that job end. A run that finds a note asks only to *continue* a job.
The leader judges that as it applies the request, as it does for `STENCIL_RERUN`. If the job has failed, the run is refused with that failure, and the note goes.
So a kill never hides a failure that the script would otherwise have reported.

A job that was cancelled, has finished, or was failed by its own driver is followed by a new one, as before. Nothing says how a forgotten one ended, so its next run is refused once if its tasks had changed files, or its driver had changed one that it did not make.

## The options

| Option | Verdict |
|---|---|
| Ask for the status again after the opening | The new job would hide the failed one from `stencil export`. Not built |
| Have the controllers note whether a driver heard of the failure | It would follow a script to any machine. But it needs another logged command, and fails for a forgotten job. Not built |
| Refuse only if files were changed | A driver may die before it hears of a task's change. This is kept only for forgotten jobs, which may just have been cancelled |
| Put the driver's files back | [Rejected before](marks-beside-the-files.md#the-options) |

## The result

Ten loops on four cores of a busy machine then ran the program 465 times. Each run was refused with a remedy, 259 of them by this rule.

A script that is run again with another copy of the cluster's folder finds no note there. `STENCIL_RERUN=1` covers that.
