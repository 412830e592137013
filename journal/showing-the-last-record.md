# Showing a record without a later launch

**The problem.** A record used to appear [one `write` late](zarr-output.md). So a job that [failed](bugs/failed-job-hides-its-last-record.md), or
[was resumed into another output](bugs/last-record-in-neither-output.md), never showed its last one.

Only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| Settle at each restart point | When points are made depends on the clock, and a job's launches must not |
| Settle at the end of the step that writes | It puts compression and a sync on the critical path, and changes the record of every running job |
| Flush when the script fails | The driver that continues the job after a retry would not repeat that launch |
| **Show it once its launch is committed and its files are in the workspace** | Chosen. Each file is synced before it gets its name, and the stamp lists them all |

**Which files?** A retried job may have left a version of the record that was never committed. So only the files of the tenure that launched it count.
A driver that only repeats the launch trusts its immediate predecessor's, and otherwise waits for the next `write`, as before.

**A driver that is killed first** leaves committed records in the workspace. The label of the staging field tells exports where the store is, so a resume that does not declare it
can stand in for that driver. It reads the store's metadata back, and takes the staged record only if the writers' notes have the checksums of the export's bytes.
The first version refused the resume if that driver had died with a record half moved, which one of its own tests showed under load.
It must not evict the driver of a job that still runs, from which someone has branched a trial. Each driver therefore locks a file in its drafts. Where machines do not see
each other's locks, such a resume may evict a driver that lags behind its own export. That job fails, and can be retried.

**What is left.** If a fault loses the background write and the job then ends, only its checkpoint has the record. A resume into the same output writes it, and any other is refused.
