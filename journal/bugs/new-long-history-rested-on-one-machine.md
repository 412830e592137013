# A long history could leave a saved job to depend on one machine

Reports: found in the review of [saved 28](saved-28-uploads-with-two-machines.md).

**How it showed.** Two of three machines were away, full or hung when a job's history passed 1 GiB. It took a provisional checkpoint on the third alone, and dropped the history.
If that machine was then lost, the job waited for good, although the other two were back with its saved checkpoint. Before that fix it would have rolled back to that.

**Cause.** A provisional checkpoint needed only the machines that there were.

**Fix.** In a job that has saved, one that only shortens the history needs two copies of every pack. Until then the driver is held back, and the history is kept.
Such a job is also held back if its provisional checkpoints fail, so that the controllers' memory stays bounded.

**What remains.** With one sound disk, that driver waits for a second. The controllers cannot keep more history, and one disk cannot keep it safely.
If both machines with a provisional checkpoint are lost, the saved one must be exported and resumed (*provisional holders*).

**Test.** `a_long_history_never_leaves_a_job_that_has_saved_to_depend_on_one_machine`, in `controller/src/tests/stores.rs`.
