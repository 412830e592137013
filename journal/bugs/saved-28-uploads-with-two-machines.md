# With two machines left, a job that uploads stopped

Reports: saved 28.

**How it showed.** A job had saved once, and lost one of its three machines. After 1 GiB of uploads its driver was held until a machine was added. A full or hung third disk did the same.

**Cause.** Only a checkpoint shortens the history, and a job with a saved one took no provisional one for that.

**Fix.** Once the driver is held back and nothing can be saved, the job takes a provisional checkpoint, [on two machines](new-long-history-rested-on-one-machine.md). The saved one stays as [the fallback](new-unproved-checkpoints-for-input-files.md), with its packs and pages.

**Cost.** The statements between the two are gone. So if the provisional one is then out of reach, the job does not roll back to the saved one by itself: `stencil export` writes that, and a resume goes on from it.
Up to 1 GiB nothing changes. The disks hold one more checkpoint.

**Test.** `a_driver_that_uploads_much_goes_on_without_a_third_disk_and_keeps_its_saved_checkpoint`, in `controller/src/tests/stores.rs`.
