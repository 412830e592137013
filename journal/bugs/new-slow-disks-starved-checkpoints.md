# Slow but sound disks starved checkpoints

Reports: none; found in the review of saved 12.

**How it showed.** Twelve scripted disks took 12 s for each pack, where 8 s are allowed. One checkpoint was saved in ten minutes, where sixteen would fit, and some disks held twice their usual load.

**Cause.** After the fix of saved 12, each late pack made its store stalled anew. Its packs were copied, each new copy had the round of reading repeated, and later checkpoints
crowded onto the few stores that had not been late for two minutes.

**Fix.** A store that reads a pack is no longer avoided for having been late. If that answer was late, twice the delay is added to its allowance, up to 60 s, until its node reconnects.

**Cost.** If such a disk hangs later, that is noticed up to 60 s later, and a checkpoint may time out meanwhile.

**Test.** `checkpoints_go_on_when_all_disks_are_late_with_every_pack`, in `controller/src/tests/stores.rs`.
