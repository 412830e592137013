# A resumed set-up wiped what was written before the export

**Found by** an independent tester (a model), on the files of drivers and tasks.

**How it showed.** An unchanged script cleared its folder of results, wrote its logs' headers, or preallocated a series. Its resume exited with 0, and every record from before the export was gone, those of `job.output` too.

**Cause.** An export named only the files that tasks had read, so the resumed job knew of no results.

**Fix.** An export also names what tasks have written, its outputs, the driver's logs, and what the job's own export named. Until the resumed script is past its set-up and its repeated steps, a call that would remove or overwrite one is denied, as in a rerun. No file is moved or put back.

- Workers get the names while the export is not loaded, and deny the same calls to the launches of the set-up.
- A file that only those launches have given its bytes is not named, if the resume runs them again.
- `stencil resume` leaves the job's name in the cluster's folder, where a script under plain `python` finds it as it starts.
- A script may add to a log, update a file in place from Python, and cut back a log that it has read and that has lines from after the export.

Reruns had two of the same gaps. Removals in an output's workspace were not reported, and the files of an output that is split by dates did not count as results.

**What failed.** The first attempt, in commits 4a0b45a7 and 638bdb5a, let the set-up go on and then brought the files back.
A second tester (a model) showed that a set-up often means it. Results that it had archived or merged counted twice, a cleared cache came back stale, a repaired log was spoilt again, and a user's only copy of a new input was overwritten.

The denial first went too far, and not far enough. Two more testers (models) found these:

| Case | Cause | Now |
|---|---|---|
| A kernel with a scratch file, launched before the loop too, was denied that file | The export named it like any result | The export marks a file that the set-up's launches wrote too. They may write it again, after a copy to `.stencil-kept-JOB` |
| Empty results were removed before the refusal | Only files with data counted | They count for removals |
| A log of four partitions was said to hold lines twice | The leader kept two of a launch's additions, so neither length was sure | It keeps the first and the last too |
| A script with no state could not read its tasks' log | A repeated step finds later lines there | That is allowed again, as Stencil cannot see which lines it uses |
| A launch of the set-up could not make its NetCDF file anew | HDF5 opens a file for reading first, as a counter does | Such files are not taken for counters |
| A repeated step could not rewrite the driver's file among thousands of results | The export named their folder, and excepted only the set-up's files | It excepts the loop's too |

Nothing says that the resumed loop will write a marked file again: it may hold the best result so far. So a task or the script is refused if it finds the set-up's version, and a launch may not replace one that it has read.

**Not chosen.** The set-up's writes could go to a private copy. But then another launch of the set-up, or the script, would read a later step's version.

**Cost.** A script that clears its results must be edited before it resumes. So must one that clears its kernels' scratch folder, as for a rerun: nothing tells those files from results. An export's description grows by up to 1 MiB, which each worker of a resume is sent once.

**What remains.** An export of 820d77e4 or earlier names no results. Under plain `python` with no `STENCIL_CLUSTER`, nothing knows the cluster before the job opens, so the refusal comes after the harm.
If nothing reads or rewrites a marked file, it ends with the set-up's version, and only a warning names the copy. A set-up's update in place of such a file is taken for a rewrite, since Fortran's rewrites look the same.

**Test.** `python/tests/test_resumed_results.py`.
