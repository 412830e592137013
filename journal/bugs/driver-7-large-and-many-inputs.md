# A rerun missed a small change to large forcing, or to one of many cached calls

Reports: rest of driver 7.

**How it showed.** A rerun was accepted, and mixed two inputs, if a captured variable of over 256 MiB differed only between its samples, or if a cached function had read other data after its 64th call.

**Cause.** Both limits bounded the cost of the comparison.

**Fix.** A variable of up to 4 GiB is digested whole, in blocks. A larger one is also known by the size and time of each local file that it is read from, also through dask or a wrapped store. A driver marks up to 100,000 calls.

**Cost.** The driver reads up to 4 GiB once for each captured variable, and not at each launch. Beyond that it lists the files, and a rerun is refused if they were touched or copied without their times; an export still resumes. Each cached call that reads a file keeps some 200 bytes in the job. An earlier export with no declared state is said to differ if it captures a variable of over 256 MiB.

**What remains.** No cheap comparison can be exact, since only a reading of every byte tells an equal input from another. A driver would have to read all of it before its first launch, which takes days for a reanalysis of which tasks read a few slices. So beyond 4 GiB:

- A variable on a server is only sampled (`testing/known_issues/driver/rerun_with_large_forcing_changed_between_samples.py`). Refusing every such rerun would break promise 8.
- A local file that was only touched, or written again alike, is taken for another. The first driver has not read it, so there is nothing to compare it with, and a refusal is better than a mixed answer.

Cached calls beyond 100,000 have no marks, since each new worker is sent all of those in one message. One digest for many calls does not serve, because a driver that skips steps holds other calls. `rerun_misjudges_its_inputs.py` shows these last two.

To keep one more mark when the room runs out, and refuse each rerun that finds it, was tried and taken back. With the limit lowered to 8, an unchanged script that made 9 calls on an unchanged file was refused, which breaks promise 8.

An exact way is left, and has not been tried: tasks could report digests of what they read, to be kept with the checkpoints and read again by a rerun.

**Test.** `test_a_rerun_is_refused_for_one_other_number_among_many` and the two that follow it in `python/tests/test_reruns.py`.
