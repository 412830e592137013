# An item that was added to a package's list under another name stayed behind

Reports: list by another name.

**How it showed.** After `ocean.Model().pipeline.append(stage)`, where `pipeline` is `ocean.STAGES` and the stage cannot be pickled, kernels silently ran without it.

**Cause.** A list that cannot be pickled was compared with the host's only if some code was seen to change it by its own name.

**Fix.** It is enough that the script, or something that it calls, names the list, that no task changes it, and that no set-up function reaches it. If the host's list then has items of other classes, its use is refused, and the message names `job.setup`.

**Cost.** Only the items' classes are compared, as before, so one that replaces another of its class is not noticed. Nor is one that the script adds under another name to a list that a set-up function also reaches: hosts compare before they set up, so to include those refused the remedy itself (*rest of list by another name*). A kernel that goes through a list of log files which the driver has opened is refused even if it writes nothing (*list of log files*). At c052d20 it saw an empty list, and any lines that it wrote were silently lost; to pass over such files would lose them again.

**Tried, and undone.** To compare the items' attributes too, as far as they can be pickled. That refused a sound script, which only took the length of a list whose stage notes the time at which it was made. Each process makes its own stage, and nothing tells such an attribute from a setting.

**Tried, and undone, for *list of log files*.** A text file that is open for appending was flushed at the snapshot, and opened again by each host. The known issue's job then ran. But in a script that logs a line before each launch, the driver's lines and the tasks' came in another order than Python's, with no error. The driver runs ahead, and its writes to an open file cannot be heard, so nothing can put them in order.

**Test.** `test_and_in_a_list_that_goes_by_another_name` and the one after it in `python/tests/test_installed.py`.
