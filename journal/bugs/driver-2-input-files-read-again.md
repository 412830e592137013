# Input files were read again after they had changed

Reports: driver 2, leader 1.

**How it showed.** A script waited, rewrote its forcing file and launched a kernel that read it, as rule 5 allows. After a rollback, or when the balancer started the job again,
earlier steps read the newest file. The answer was wrong, and the exit code was 0.

**Cause.** `job.wait()` waited for commits, but everything after the saved checkpoint may run again.

**Fix.** Old contents cannot be kept, since files may be huge, and no hook hears every writer. So work that may have read a file is saved before the file can change.

- `job.wait()` waits for a checkpoint if a kernel that can read files was launched since the last one. The kernel's code decides that, and not the names of files (`_shipping/reading.py`).
  The script's own write to a file that such a kernel names does the same. The request is no statement, so records are as they were.
- With no third disk the checkpoint is [provisional](new-unproved-checkpoints-for-input-files.md), and the saved one is kept beside it.
- A driver that is run again rewrites old inputs as it catches up. So a job that has asked for such a checkpoint saves as soon as its driver is gone, and a new driver waits for that as it opens the job.
  A script may write its inputs even before that, so `stencil run` waits too, before it starts the script.
  A retried job has no live state to save, so it runs nothing until its driver has caught up.
- A loop that overwrites an input makes no more restart points, since a driver that skipped those steps would find another file. Writers that cannot be heard are found by looking at the inputs after a wait, and again at the next launch.

**Cost.** A checkpoint for each such wait, even if the file never changes, unless a saved one already holds those launches. It cannot be skipped when every disk is full, so the driver then waits, and is told why (*full disks*).
`stencil run --name` first asks for the cluster's status, which takes 2 s if a controller is silent. The log, the driver's protocol and a job's status have new fields.

**What remains.** A driver that is run again can still harm its job by writing other contents to an input. It may do so before it opens the job, if it is not run by `stencil run --name`, or its predecessor still lives, or the job was retried.
[Some tasks notice that](driver-2-rerun-resets-an-input.md). Two more cases have files of their own: [set-up calls](driver-2-set-up-reads-a-changed-file.md), and [skipped steps](driver-2-skipped-step-changed-a-file.md).

**Test.** `python/tests/test_input_files.py`, and `crates/controller/src/tests/input_files.rs`.
