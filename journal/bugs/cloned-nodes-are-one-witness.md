# A cloned node vouched for an old log

Found by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** Four nodes began on copies of one folder, and were listed as one witness. After a power cut, the one that had missed a commit answered for all, and an accepted job was lost.

**Cause.** A witness's id was stored in its file, and so was copied with it.

**Fix.** Half of the id is now a hash of the machine's name. Lists in older logs name each witness's machine, so they are converted as they are read.

**Cost.** A renamed node is a new witness. If most are renamed at once while a controller is away, a restart waits for that controller or for `--trust-disk`.

**Not chosen.** A node could draw a new id only when its twin is connected. A clone would then still answer for an original that is down.

**Test.** `a_copy_of_a_witnesss_file_on_another_machine_does_not_vouch_for_an_old_log` in `crates/consensus/src/tests/other_logs.rs`.
