# A third disk that fails its reads holds a capped job for 90 s

**Found by** a new scenario of the simulator, written after a second reader (a model) had asked whether each lapse of the cap is due. It is open, and has not been run on real processes.

**How it shows.** One of three disks takes writes, and fails every read. A capped job stands for 90 s before it can go on. Nothing is lost.

**Cause.** That disk answers every question at once, so it never counts as hung, and it refuses no pack of a worker's. Each checkpoint can only time out, and two must do so before the job goes on.

**An attempt.** A disk that lost a copy which had just been made again was counted as not answering. The scenario still failed, since such a disk refuses the repair instead. The change was taken out.
To count a disk that loses a copy and then refuses its repair has not been tried.

**Test.** `an_unreadable_third_disk_*`, in `sim/tests/sim/caps.rs`, is expected to fail.
The test after it uses this bug to hold a job, and will need another way once it is fixed.
