# JAX's narrowed copy of an array outlives a change

Reports: narrowed copy. **Still open.**

**How it showed.** A script tried a JAX function that captures a float64 array, changed that array in place, and launched the function with other shapes. Workers gave 7, and plain Python 3. Another function that captures the array, or is given it, differs in the same way. Workers use the new items, and plain JAX the old ones.

**Cause.** JAX was taken to [read afresh for each signature](new-change-after-a-trial-call.md). But it finds its 32-bit copy of an array by that array's identity, for as long as any trace holds the copy.

**Tried, and undone.** Each attempt asked a private function of JAX for its copy, and compared that with the array.

- To refuse the launch if any of the kernel's arrays had an old copy refused sound scripts. So did asking only for those of a function whose trace was out of date, since JAX does read single items afresh.
- To refuse only a task whose own trace held a copy of such an array refused no sound script that was tried. But the question makes a copy if there is none, so each snapshot of any kernel that uses JAX converted all its 64-bit arrays. With a table of 200 MB and a captured step number, a launch took 50 ms of the driver's CPU, and not 8. Broadcast views and views of mapped files were converted in full: with one of a 1.6 GB file, a launch took over 0.5 s and not 0.01, and the driver's peak was 2.5 GB and not 0.24. It also missed arrays that are arguments, as of `jnp.max`, which no trace holds.

**Not tried,** for lack of time: to ask only for arrays that the driver has traced and then changed. For an argument, plain JAX gave the old items to a function that it had yet to compile for those types, and the new ones to one that it had, so to refuse all such calls would refuse right ones.

**Test.** `testing/known_issues/compiled/narrowed_copy_outlives_a_change.py`, which is expected to fail. `test_a_narrowed_array_that_the_function_does_not_read_may_change` in `python/tests/test_jit.py` has a sound script that the first attempt refused.
