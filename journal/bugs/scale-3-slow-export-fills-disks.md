# One slow export filled disks of the advised size

Reports: scale 3.

**How it showed.** After one export of 15 s, with no fault, nothing was saved in 140 s.

**Cause.** The export kept its checkpoint while the job held a newer one and wrote a third. That is nine times the state, and eight are advised. *Scale 2* then followed.

**Fix.** Once the job has let go of the export's checkpoint, the copy on each pack's third holder is deleted, which makes eight on every machine. Holding checkpoints
back instead would have left the job unsaved for as long as the export took.

**Cost.** Such an export survives the loss of one holder of a pack, and no longer of two. It then fails, says so, and can be asked for again. A pack that was being read from its third holder is exported again from another.

**Test.** `checkpoints_fit_the_advised_disks_during_a_slow_export`, in `controller/src/tests/stores.rs`.
