# The tests of suspension have races

**How it showed.** One test in `cli/tests/jobs/suspension.rs` failed once, before c052d20. Its name and message are lost, so the causes below only fit: none is shown to be the one.
268 runs on a busy host did not fail. We then stopped the test, a driver, a machine, controllers or everything for 1 to 6 s at random moments. Five of 74 runs failed, and the system was right in each.

**Causes.**

1. The job of 600 steps finished before the test had signalled its driver. Pauses of the leader did that once. A pause of 20 s of the test alone did it to both tests that harm a driver.
2. One of three machines was silent for over 3 s while the next job waited. The job then released its workers unsaved, [as documented](../../docs/operations.md#a-job-is-suspended), but the test demanded a checkpoint. Twice.
3. The test of a driver that only thinks was itself stopped for longer than its grace period of 4 s. It is the driver, so its job was suspended. Twice.

**Tried and undone.** We replaced the two tests that harm a driver. The driver had no end in reach, the next job started only after the suspension,
and a test on the controller's simulated clock showed that a waiting job does not cost the checkpoint. They passed 27 runs with such pauses, and the pause of 20 s.
But they were less strict. A review planted this bug: a job that already has a checkpoint gives way to a waiting job without saving its newer work.
The old test failed at its second suspension, while the replacements and all the controller's tests passed. So the old tests are back, unchanged.

**What remains.** All three causes. They are races of the tests, not faults of the system, and only injected pauses have shown them.
By reading, `why` may also speak of the controllers during an election or a stalled log, and the second test counts one worker if a machine is lost just then. No run showed either.

**Cost.** None.

**Test.** `a_job_without_a_driver_saves_although_another_waits_unless_a_machine_is_lost`, in `controller/src/tests/lifecycle.rs`, stays as an addition.
It shows the second cause, and fails if a job that can save its first checkpoint gives way without it.
