# The sign of a maximum of zeros depended on the machine

Reports: hidden maths.

**How it showed.** A kernel took `max` of an array that held 0.0 and -0.0. A machine with an older processor stayed in the job, and gave the other zero, with exit status 0.

**Cause.** `max`, `min`, `nanmax`, `nanmin`, `fmax` and `fmin` counted as exact, but the zero that they pick depends on the width of NumPy's vectors.
Elementwise `maximum`, `minimum` and `clip` were measured to be alike, as were `argmax`, `ptp` and `median`.

**Fix.** An otherwise exact kernel that reaches one of those carries one more fact in `_capture/platform.py`: a hash of the zeros picked from sample arrays.
Nothing else is compared for it. A process that differs is held to the driver's instructions, and if that does not help, its machine is left out.
Python's own `max` does not count, nor does `abs(u).max()` or `np.max(abs(u))`, where no zero is negative.

**Cost.** Names do not show whether both zeros occur. So such a kernel, even one of integers or of Numba's, no longer runs on a machine with narrower vectors than the driver's,
unless the driver is started with `NPY_DISABLE_CPU_FEATURES` or `STENCIL_COMPARE_MACHINES=0`. A driver that is run again where other zeros are picked has changed,
and the resume of an earlier export says that the kernel has other code, and goes on.

**What it made worse.** At first a rerun was refused even on a processor that picks the same zeros. The fact also holds the instructions to which workers are held, and all of it was in the fingerprint.
Now only the sample is (`without_remedies`). The instructions still travel with the kernel, so workers are held, and messages name them, as before.

**What remains.** A rerun on a processor that really picks other zeros is refused, even if no zero in the job is negative. That is *rerun of a maximum*. Two promises conflict there:
that a job has the bits of its driver's machine, and that a driver which does the same is not refused. The record does not show whether both zeros have met in a maximum, or will,
so accepting that driver could mix the picks of two machines. The refusal is kept, since the old bug was a silent wrong answer, and this job is unharmed.
With a `State`, such a rerun is [accepted with a notice](new-rerun-on-an-unlike-processor.md). One with other instructions and the same zeros gets that notice too, falsely, and goes on rightly.

**Tried, and undone.** The job kept marks of its first driver's sample and instructions, and a rerun that was still reading the record gave those to its kernels. The known issue's script then held.
But only workers can be held: the new driver's own NumPy is loaded, and may lack the instructions. A script whose kernel picks between both zeros was run again with fewer instructions,
and then added a number that the driver had computed. With a maximum it gave 936974, where the two machines give 936477 and 940950. With `np.exp` it gave neither machine's answer too. Both exited with 0, and both are refused today.
Up to the end of its record, such a script can be the same as one that never uses its driver's NumPy again, and must be accepted.
Starting the driver again with fewer instructions was not tried: it could help only on a newer processor, and would run the start of the script twice.

**Tests.** `test_a_maximum_picks_the_zero_that_the_drivers_does`, `test_only_numpys_choice_of_a_zero_is_compared`
and `test_a_rerun_is_refused_only_if_its_processor_picks_other_zeros` in `python/tests/test_unlike_machines.py`.
