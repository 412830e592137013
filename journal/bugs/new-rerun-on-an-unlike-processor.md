# A rerun with declared state mixes the bits of two processors (open)

Reports: rerun on an unlike processor, from the review of [the sign of a maximum](new-sign-of-a-maximum.md).

**How it shows.** An unchanged script with a `State` runs four steps, and is run again for four more with fewer vector instructions. Its kernel uses `np.exp`, or a maximum of both zeros.
The answer is that of neither machine, and the exit code is 0. The driver only says that the kernel "has other code, or captures other data". Without a `State`, the rerun is refused.

**Cause.** [The facts of the driver's machine](../unlike-machines.md) count as part of a kernel's code, and with declared state a rerun may have other code. Workers are then held to the new driver's machine.

**Tried, and undone.** Restart points kept the facts about the processor on which the driver's kernels had depended. A rerun, but not the resume of an export, used them in one of two ways.
Each made both cases hold, and each stopped reruns that give the right answer now. Those were of unchanged scripts, with the kernels `u.fill(u.max() + 1)` and `u[:] = np.sort(u) + 1`, whose bits are the same on both machines.

1. *Refuse the driver if a fact differs.* Both scripts were refused with fewer vector instructions. A fact says that a kernel's bits may differ, and not that they do.
2. *Hold the rerun's kernels to the saved facts.* Both scripts went on while the workers could be like the first driver. But when a cluster of three machines was stopped after a checkpoint, and started again on older processors,
   both jobs failed at their next step, with no machine left. Those processors were imitated by not letting kernels' processes turn the instructions on again. This way also changes the fingerprints of the rerun's kernels.

Both need to know whether the job's own data meets the difference, and [the record does not show that](new-sign-of-a-maximum.md).

**Not tried.** To refuse only if a sample of the NumPy functions that a kernel names differs: that would spare the sort, but not the maximum.
To hold kernels to the saved facts only if the new driver's processor is the newer one: that would mend neither case.

**Test.** `testing/known_issues/driver/rerun_mixes_two_processors.py`, which is expected to fail.
