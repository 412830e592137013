# A resumed set-up wiped what was written before the export

**Who found it.** An independent tester (a model), on the files of drivers and tasks.

**How it showed.** An unchanged script cleared its folder of results, wrote its logs' headers, or preallocated a series. Its resume exited with 0, and every record from before the export was gone, those of `job.output` too.

**Cause.** An export named only the files that tasks had read, so the resumed job knew of no results.

**Fix.** An export also names what tasks have written, its outputs, the driver's logs, and what the job's own export named. A set-up may clear or rewrite those, but each is first hard-linked into a mirror, from which it returns
before an output is opened or the steps go on. It also returns if the script fails, and after a kill the next resume finds the mirror. Emptying the driver's own log is denied, since the script may keep that open.

A file that the set-up has read before it rewrites it, or to which it gives the exported contents, stays as the set-up left it.

**What remains.** Under plain `python` nothing knows of the export before the job is opened. A launch of the set-up runs on workers, which know of no export either. Neither was attempted.

**Not chosen.** Denying all such calls, as for a rerun, would refuse `rmtree` followed by `mkdir`, and so every later allocation under the Slurm script.

**What failed.** Files that tasks had read were first left out, since they are compared. But a file that is opened to be updated is compared only by its length, so a preallocated series was still wiped.
And removals in an output's workspace are not reported, so its waiting records were lost. Those are now linked before the script starts.

**Cost.** Up to 1 MiB more in an export's description. Beyond that only folders are named, and their files return only if they were removed.

**Test.** `python/tests/test_resumed_results.py`.
