# Input files were read again after they had changed

Reports: driver 2, leader 1.

**How it showed.** A script waited, rewrote its forcing file and launched a kernel that read it, as rule 5 allows. After a rollback, or when the balancer started the job again,
earlier steps read the newest file. The answer was wrong, and the exit code was 0.

**Cause.** `job.wait()` waited for commits, but everything after the saved checkpoint may run again.

**Fix.** Old contents cannot be kept, since files may be huge, and no hook hears every writer. So work that may have read a file is saved before the file can change.

- `job.wait()` waits for a checkpoint if a kernel that can read files was launched since the last one. The kernel's code decides that, and not the names of files (`_shipping/reading.py`).
  The script's own write to a file that such a kernel names does the same. The request is no statement, so records are as they were.
- With fewer than three machines the checkpoint is provisional.
- A driver that is run again rewrites old inputs as it catches up. So a job that has asked for such a checkpoint saves as soon as its driver is gone, and a new driver waits for that as it opens the job.
  A retried job has no live state to save, so it runs nothing until its driver has caught up.
- A loop that overwrites an input makes no more restart points, since a driver that skipped those steps would find another file.

**Cost.** A checkpoint for each such wait, even if the file never changes. It cannot be skipped on a full disk, so the driver then waits, and is told why. A job that has lost its third machine gives up its saved checkpoint for a provisional one.
Where proving a checkpoint is slow, most of these are interim ones, which are not reported. The log and the driver's protocol have new fields.

**What remains.** A driver that is run again can still harm its job in two ways, both by writing other contents to an input: before it opens the job, while its predecessor's last launches are unsaved; or in its set-up,
if it then skips steps in which a compiled library or another program changed that file.

**Test.** `python/tests/test_input_files.py`, and `crates/controller/src/tests/input_files.rs`.
