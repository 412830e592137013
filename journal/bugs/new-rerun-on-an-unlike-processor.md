# A rerun with declared state mixes the bits of two processors (open)

Reports: rerun on an unlike processor, from the review of [the sign of a maximum](new-sign-of-a-maximum.md).

**How it shows.** An unchanged script with a `State` runs four steps, and is run again for four more with fewer vector instructions. Its kernel uses `np.exp`, or a maximum of both zeros.
The answer is that of neither machine, and the exit code is 0. The driver only says that the kernel "has other code, or captures other data". Without a `State`, the rerun is refused.

**Cause.** [The facts of the driver's machine](../unlike-machines.md) count as part of a kernel's code, and with declared state a rerun may have other code. Workers are then held to the new driver's machine.

**Not tried,** for lack of time: to compare those facts apart from the code, and refuse a driver whose machine differs.

**Test.** `testing/known_issues/driver/rerun_mixes_two_processors.py`, which is expected to fail.
