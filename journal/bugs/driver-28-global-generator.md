# A kernel with `scipy.stats.norm` makes a rerun diverge (still open)

Reports: driver 28, in part.

**How it shows.** An unchanged script is refused if its kernel calls `norm.cdf`, and the script has not seeded NumPy.

**Cause.** Each distribution holds NumPy's global generator, whose state differs from process to process, and counts in the fingerprint.

**What was tried.** Its state was left out if only distributions held it, and the kernel named no known way to read or copy it. A rerun with another seed was then accepted, and mixed two runs,
if the kernel drew from a copy that `dataclasses.asdict` had made, read the state through `__reduce_ex__`, or used a draw that the driver had cached. No list of names covers what a library may do with the generator.
A refusal is better than a wrong answer, so the change was undone. Sending the generator by name would give a kernel that copies it the worker's own state.

**What remains.** All of it, as a known issue. A script that calls `np.random.seed` first is not refused.

**Tests.** `testing/known_issues/driver/rerun_is_refused_for_accidents_of_a_process.py` shows the bug. `test_a_rerun_is_refused_for_another_seed_of_a_global_generator` in `python/tests/test_reruns.py` fails with that attempt.
