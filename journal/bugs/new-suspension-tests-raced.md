# The tests of suspension had races

**How it showed.** One test in `cli/tests/jobs/suspension.rs` failed once, before c052d20. Its name and message are lost, so the causes below only fit: none is shown to be the one.
268 runs on a busy host did not fail. We then stopped the test, a driver, a machine, controllers or everything for 1 to 6 s at random moments. Five of 74 runs failed, and the system was right in each.

**Causes.**

1. The job of 600 steps finished before the test had signalled its driver. Pauses of the leader did that once. A pause of 20 s of the test alone did it to both tests that harm a driver.
2. One of three machines was silent for over 3 s while the next job waited. The job then released its workers unsaved, [as documented](../../docs/operations.md#a-job-is-suspended), but the test demanded a checkpoint. Twice.
3. The test of a driver that only thinks was itself stopped for longer than its grace period of 4 s. It is the driver, so its job was suspended. Twice.

**Fix.** Only tests changed. The driver that is harmed now has no end in reach, and the rerun gives the same job one: 600 steps, or more if it is near that.
The first test starts the next job only after the suspension. That a waiting job does not cost the checkpoint is now shown on the controller's simulated clock.
The two replaced tests passed 27 runs with such pauses, and the pause of 20 s.

**What remains.** The third cause: a test of a timeout on the real clock cannot tell its own pause from a frozen driver. That test is unchanged.
By reading, `why` may also speak of the controllers during an election or a stalled log, and the second test counts one worker if a machine is lost just then. No run showed either.

**Cost.** None.

**Test.** `a_job_without_a_driver_saves_although_another_waits_unless_a_machine_is_lost`, in `controller/src/tests/lifecycle.rs`. It fails if a job that can save gives way unsaved.
