# A rerun was refused for a view or a masked array in its state

Reports: driver 31.

**How it showed.** An unchanged script diverged if its kernel captured `state.profile`, and that was `table[month]`, `np.convolve(...)[1:-1]`, the real part of an array, or a masked array.

**Cause.** A kernel is sent a view with its base and strides, and the state came back with a plain copy. NumPy gives a masked array a fill value as it unpickles it.

**Fix.** A restart point restores a view as the same view of a copy of its base, and leaves an unset fill value unset. Fingerprints are as they were, so no further change is accepted.
Taking only an array's items for its fingerprint was not tried: a kernel can reach the base, and strides can change the order of a sum.

**What remains.** If the base is read-only, it comes back as a copy, so a kernel that also captures the original is refused. A writable one is found, or [no restart point is made](restored-view.md). Making none for a read-only or unnamed base was not tried: that would take them from every loop that keeps a row of a mapped file or of a fetched field, to avoid a refusal that harms no job.
A base that only closures name was found through their cells, and the view was [tied to it](new-unseen-sharing.md) if that path seemed sure. That was undone, since it gave a wrong answer where a copy is right.
A class, a default argument or a cache can hold that base and an equal one unseen. A closure over the first of them in a set's order then led the next driver to the other, and a later write to that one changed the state.
Nor can a base be tied by its position. Two equal tables in a list may be in the same order in the next driver, which needs the tie, or in the other, when [a tie gives a wrong answer](new-exchanged-arrays.md). The driver sees the same in both cases.
A locked base in a list is now found by its contents, or makes no point, so what is left there are mapped files and arrays over `bytes`. Tying those by position was tried, and four such reruns were no longer refused.
But two equal files that were mapped in the other order, of which one was then written through another mapping, gave 7 in place of 1. No such answer was found for `bytes`. That half was not kept either, for lack of time to see whether a list in another order would be newly refused.
A kernel is also refused if its view of such a base is beyond the state's first 1,000 objects, or beyond the allowance below. A writable view of a read-only base comes back as a copy, so that it stays writable. Earlier exports hold copies, as before.

Saving every base that a kernel would be sent, beyond that allowance, was tried. It let a kernel capture 1.2 MB of a temporary of 3.2 MB.
But a sound job that kept 12 MB of one of 45 MB then failed, since a state may take 40 MiB. Any allowance only moves the limit, and sends up to four times the state through the log for each point.

A view of an undeclared array was not tied to that array, as was so with plain copies too. [That has its own page](restored-view.md).

A resume can say that an unchanged kernel differs, if it captures a part of the state that changes; that is a known issue, *state notice*. The export knows a kernel by hashes of its code and of the data that it was first sent with.
[A fix was tried, and undone](state-notice.md).

**Cost.** A restart point can be 1 MiB larger, and the driver walks through the state once more to make it. Earlier versions cannot load one with such a masked array.

**Test.** `test_a_kernel_may_capture_any_form_of_array_in_the_state` in `python/tests/test_restart.py`, which also sees that other items are refused, and the three that follow it.
