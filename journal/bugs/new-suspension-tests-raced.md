# The tests of suspension had races

**How it showed.** One test in `cli/tests/jobs/suspension.rs` failed once, before c052d20. Its name and message are lost, so the causes below only fit: none is shown to be the one.
268 runs on a busy host did not fail. We then stopped the test, a driver, a machine, controllers or everything for 1 to 6 s at random moments. Five of 74 runs failed, and the system was right in each.

**Causes.**

1. The job of 600 steps finished before the test had signalled its driver. Pauses of the leader did that once. A pause of 20 s of the test alone did it to both tests that harm a driver.
2. One of three machines was silent for over 3 s while the next job waited. The job then released its workers unsaved, [as documented](../../docs/operations.md#a-job-is-suspended), but the test demanded a checkpoint. Twice.
3. The test of a driver that only thinks was itself stopped for longer than its grace period of 4 s. It is the driver, so its job was suspended. Twice.

**Tried and undone.** We replaced the two tests that harm a driver. The driver had no end in reach, the next job started only after the suspension,
and a test on the controller's simulated clock showed that a waiting job does not cost the checkpoint. They passed 27 runs with such pauses, and the pause of 20 s.
But they were less strict. A review planted this bug: a job that already has a checkpoint gives way to a waiting job without saving its newer work.
The old test failed at its second suspension, while the replacements and all the controller's tests passed.

**Fix.** The driver has no end in reach, which removes the first cause. The next job still waits from the moment of the harm, as in the old test.
No test can keep a host from standing still, so a thread times its own gaps. A trial in which the test stood still for 2.5 s is void, whatever its outcome. That removes the third cause.
The first other trial decides, and three void ones fail the test. A first draft took the job's events as evidence, but those do not tell of a silence of all machines.
A second draft also timed the nodes' answers. A review planted a stall in a node's store, and the trial was done again. No fault of the system may earn it a second try, so that is gone.
`why` is asked until it speaks of the job. The second test looks at the workers a second later, since the draft once passed a planted bug by looking before the suspension was applied.

**Evidence.** Seven planted bugs fail the new tests, as they do the old. A job gives way unsaved if it has a checkpoint, or always; it gives way with nobody waiting, or never; heartbeats are ignored; a frozen driver is never missed; too few machines are reported falsely.
So does an eighth, a node whose event loop stalls once.

**What remains.** The second cause, if the host stops one machine's processes and not the test. Only injected pauses have shown that.

Also *job that did not go on*. In 2 of 70 runs with pauses, begun within seconds of each other, the first test gave up waiting until its job went on. One of those trials had no pause. The old test did so once too.
The cause is unknown, and may be in the system. 145 more runs of that part, 58 of them on two cores, and 88 freezes of a driver did not show it again.
Nor did some 300 runs of a review: plain, with a short failure timeout, with pauses of each kind of process, on one core, and with the cluster's file system frozen for 1 to 14 s.
Two of 32 runs at the lowest priority gave up waiting for a command to end, one after the other, while the load rose above 300 on 32 cores. They may only have been starved, since runs at the usual priority did not wait then; no state was kept.
Nobody knows whether the driver was still alive in the first three. The test now says that, with the job's status, `why` and events. A script that did the same never showed it, and is deleted.

**Cost.** The second test takes a second longer.

**Test.** `cli/tests/jobs/suspension.rs`. In `controller/src/tests/lifecycle.rs`, `a_job_without_a_driver_saves_although_another_waits_unless_a_machine_is_lost` shows the second cause,
and `a_job_without_a_driver_saves_its_newer_work_each_time_that_another_waits` finds the review's planted bug on the simulated clock.
