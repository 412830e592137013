# One full or hung disk of three stopped a job that two machines would finish

Reports: saved 20.

**How it showed.** With one full disk of three, a resume whose record had pages never began, and a job that fetched stood still after 64 MiB. With one hung disk, a job with a cap on lost work was held for 90 s.

**Cause.** Pages wanted three copies whenever three machines were connected. The cap was lifted only after two checkpoints had timed out.

**Fix.** A machine whose disk has lately failed counts as absent for an import, and one such machine does for new pages. Repairs add the missing copies, and no checkpoint is saved before they have.
The cap is lifted, with an event, once a disk that no other can replace has been late for 30 s and has answered nothing meanwhile.

**Cost.** Such pages have two copies for a while, as when a machine is away. Two failing disks of three still hold back a driver that fetches, since they may only be slow, and one copy would put the saved checkpoint at risk.
A third disk that takes over 35 s longer than the others for any pack cannot be told from a hung one, and suspends the cap until it answers.

**Test.** `a_driver_that_fetches_much_goes_on_without_a_third_disk` in `controller/src/tests`, and `an_import_does_not_wait_for_a_full_disk_*` in `checkpoint/tests`.
