# A replaced plain driver's compiled code went on changing files

**Found by** earlier testing. It was a known issue.

**How it showed.** Under plain `python`, a driver whose job another had taken removed its successor's result through `ctypes`.

**Cause.** Only Python's own calls passed the fence, as the process lacks the preloaded library.

**Fix.** While a script has a job open that another driver could take, the imports of its compiled code are pointed at that library, as [a rerun's are](plain-rerun-clears-results.md), and each change passes the fence.

**Cost.** Such a script's calls that take a path cost what they do under `stencil run`. Only one with its own compiled code that can open files pays that.

**What remains.** A program that is already running has no such library. To preload it into every program of every plain script would change programs that outlive the driver. Notebooks are not covered.

**Test.** `test_nor_can_the_compiled_code_of_a_replaced_one` in `python/tests/test_cleared_results.py`.
