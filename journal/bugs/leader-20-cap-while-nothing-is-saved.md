# A capped job went past its cap while no checkpoint could be saved

Reports: leader 20.

**How it shows.** With two of four disks full and a cap of 3 s, one failure undid at least 49 s of committed work.

**Cause.** The leader let go of the cap once it found that nothing could be saved, as when two checkpoints in a row had failed. We had put progress first, although the user had asked for the cap whatever it costs.

**First fix.** The job was held until a checkpoint was saved. A review (a model) found that this broke the promise that a third disk holds a capped job for under a minute.

**Second fix, which failed.** With no third disk, a capped job took provisional checkpoints on two. That kept both the cap and the progress, in the simulator and on real processes.
But a provisional checkpoint ends the history of a job that has never saved, and makes its tasks' changes to files final. The loss of both holders then strands a job that would have rolled back.
So only jobs that had saved, and whose tasks had changed no file, took them. An independent tester (a model) stranded such a job all the same, in two runs of two: its tasks wrote their first file after the provisional checkpoint.
To overlook those later writes would not be enough. By reading, a file that the driver first writes for its tasks does the same, and so does a log that a task later reads. The fix was taken out.

For a time the cap lapsed again, and the job said so. That was a weaker promise than commit 82057b98 had made.

**Now.** A cap that the user set does not lapse. With no third disk, a job that is held back takes a provisional checkpoint on two, if it has saved and could repeat all its work since. Any other job waits, as in the first fix, and says why.
A job that already rests on a provisional checkpoint goes on taking them, since waiting would make it no safer.

**The price** is the case that ended the second fix. If a job's files first change after its provisional checkpoint, and both holders are then lost, it waits for one, or must be exported and resumed. Its saved checkpoint is kept.
We accept that, since it takes three faults and loses nothing that was called saved. With the first fix that job would have stood still since the first fault, and with a lapse one more fault undoes any amount of work.

**Test.** `a_job_with_no_third_disk_*` and `a_job_that_has_never_saved_*`, in `controller/src/tests/cap.rs`, and `leader/cap_is_dropped_when_saves_fail` in `testing/known_issues`.
The simulator's audit no longer excuses a lapse. It counts from the checkpoint that a rollback would use, so `sim/tests/sim/caps.rs` checks that this is the saved one while a third disk is sound.
