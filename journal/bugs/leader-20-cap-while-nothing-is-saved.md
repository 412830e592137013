# A capped job went past its cap while no checkpoint could be saved

Reports: leader 20.

**How it shows.** With two of four disks full and a cap of 3 s, one failure undid at least 49 s of committed work.

**Cause.** The leader let go of the cap once it found that nothing could be saved, as when two checkpoints in a row had failed. We had put progress first, although the user had asked for the cap whatever it costs.

**Fix.** The job is held, and says why nothing is saved and what ends the wait. Failed saves are tried again at the usual pace, and not back to back.
The simulator's audit now excuses only the two cases below.

**Cost.** A capped job stands still while its disks are full, or a third machine is away. The cap that `stencil mpirun` and the benchmarks have by default still lapses, since nobody asked for it.

**What remains.** A job that has never saved, on fewer than three machines, is not held. Otherwise a script with a cap would hang on a small cluster.
Nor is a job whose record is lost. At first it was, and seed 990187 of the simulator showed that it then waited for ever, where it could have finished.

**Test.** `a_job_keeps_its_cap_while_a_disk_is_full_or_hung_*`, in `controller/src/tests/cap.rs`. It replaces three tests that asked for the old rule.
