# A rerun missed a small change to large forcing, or to one of many cached calls

Reports: rest of driver 7.

**How it showed.** A rerun was accepted, and mixed two inputs, if a captured variable of over 256 MiB differed only between its samples, or if a cached function had read other data after its 64th call.

**Cause.** Both limits bounded the cost of the comparison.

**Fix.** A variable of up to 4 GiB is digested whole, in blocks. A larger one is also known by the size and time of its file, or of each file of its Zarr array. A driver marks up to 100,000 calls.

**Cost.** The driver reads up to 4 GiB once for each captured variable, and not at each launch. Beyond that it lists the files, and a rerun is refused if they were touched or copied without their times; an export still resumes. Each cached call that reads a file keeps some 200 bytes in the job. An earlier export with no declared state is said to differ if it captures a variable of over 256 MiB.

**What remains.** A variable of over 4 GiB that names no local file, as on a server or in several files behind dask, is still only sampled. To be sure of it, a driver would have to read all of it before its first launch, and again at each rerun. That takes hours for a reanalysis of which tasks read a few slices, and refusing every such rerun would break promise 8. `testing/known_issues/driver/rerun_with_large_forcing_changed_between_samples.py` shows it.

**Test.** `test_a_rerun_is_refused_for_one_other_number_among_many` and the one that follows it in `python/tests/test_reruns.py`.
