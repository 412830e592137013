# Scripts that a named script started all took its name

Reports: subprocesses.

**How it showed.** Two members of an ensemble were started as subprocesses, and the second took over the first's job. In a submitted script, one that came after the first had finished was refused.

**Cause.** The processes of a script settled the name by a secret that only forks and `multiprocessing` pass on.

**Fix.** The secret is in the environment, and `stencil run`, nodes and the Slurm script draw it for each run. A submitted job that finishes leaves a mark, so later processes name their own jobs.
Which of several takes the name is chance, so in a resume or a rerun under Slurm the others are refused, and told to give each its own name.

The repro gave two unrelated processes one name by hand. That is how a driver takes over a job, and still does.

**Cost.** As in a pool, the jobs of the others begin anew if the script is run again.

**Test.** `test_the_subprocesses_of_a_named_script_have_a_job_each`.
