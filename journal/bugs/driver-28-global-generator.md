# A kernel with `scipy.stats.norm` made every rerun diverge

Reports: driver 28, in part.

**How it showed.** An unchanged script was refused if its kernel called `norm.cdf`, and the script had not seeded NumPy.

**Cause.** Each distribution holds NumPy's global generator, whose state differs from process to process, and counted in the fingerprint.

**Fix.** The generator still travels by value, and a draw from it is still refused. Its state is left out of the fingerprint if only distributions hold it.
It counts as before if the kernel holds it in another way, names a way to read or copy it, or has scratch and names `rvs`. Sending it by name would have given a kernel that copies it the worker's own state.

**Cost.** Such kernels have other fingerprints than before, so the resume of an earlier export can say that they differ. It goes on rightly.
Another seed goes unnoticed if an installed library copies a distribution for the kernel, and draws from the copy.

**What remains.** The pointers of a `KDTree` and the contents of `np.empty` still count. They are a known issue.

**Test.** `test_the_global_generator_counts_only_for_a_kernel_that_may_read_it` in `python/tests/test_reruns.py`.
