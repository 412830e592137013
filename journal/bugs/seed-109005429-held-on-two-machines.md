# A capped job was held for a minute after its third machine had gone

Reports: seeds 109005429 and 109017243.

**How it showed.** In the simulator, a job with a cap on lost work committed nothing for just over 60 s after the last fault, on two sound machines.
A third, which had none of its workers, had died as a checkpoint began, and then the leader had changed. The second seed stalled for 95 s.

**Cause.** A job is not to be held with fewer than three machines, but the leader counted them only as it began a checkpoint.
So the job was held for the pending one until that timed out, which takes at least 60 s, and each new leader starts that time afresh.

**Fix.** The leader also counts the machines while a checkpoint is pending, as it does the disks. The checkpoint stays pending, and is saved if a third machine comes in time.

**Cost.** A short absence of the third machine now lets go of the cap during a checkpoint, as it already did between two. The job says so.

**Test.** `a_job_is_not_held_for_a_checkpoint_whose_third_machine_has_gone`, in `controller/src/tests/cap.rs`. The seeds are in `the_seeds_that_once_stalled_*`.
