# A capped job went past its cap while no checkpoint could be saved

Reports: leader 20.

**How it shows.** With two of four disks full and a cap of 3 s, one failure undid at least 49 s of committed work.

**Cause.** The leader let go of the cap once it found that nothing could be saved, as when two checkpoints in a row had failed. We had put progress first, although the user had asked for the cap whatever it costs.

**First fix.** The job was held until a checkpoint was saved. A review (a model) found that this broke the promise that a third disk holds a capped job for under a minute.

**Second fix, which failed.** With no third disk, a capped job took provisional checkpoints on two. That kept both the cap and the progress, in the simulator and on real processes.
But a provisional checkpoint ends the history of a job that has never saved, and makes its tasks' changes to files final. The loss of both holders then strands a job that would have rolled back.
So only jobs that had saved, and whose tasks had changed no file, took them. An independent tester (a model) stranded such a job all the same, in two runs of two: its tasks wrote their first file after the provisional checkpoint.
To overlook those later writes would not be enough. By reading, a file that the driver first writes for its tasks does the same, and so does a log that a task later reads. The fix was taken out.

**Now.** The cap lapses as it first did, since the work can be recomputed, and the job says that it goes on beyond its cap. **So the bug is open.**

**Test.** `leader/cap_is_dropped_when_saves_fail`, in `testing/known_issues`, is expected to fail. The last four tests in `controller/src/tests/cap.rs` check the progress, and that the job outlives the other two disks.
The simulator's audit excuses any lapse that the leader announces, so `sim/tests/sim/caps.rs` checks that there is none beside a third sound disk. Under random faults, nothing checks that a lapse was due.
