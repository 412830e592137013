# A set-up call did not reach a second library that shared its variables

**Found by** an independent tester (a model), on compiled kernels.

**How it showed.** Two libraries of kernels linked to one of constants. A set-up call to the first set `g`, and a kernel of the second read 1.0 for 9.81.

**Cause.** Each library had its own copies of the files that it linked to, and followed only its own set-up calls.

**Fix.** A kernel follows the set-up calls of every library that shares a shipped file with its own, and those libraries are loaded into the same copies. Such a call's name begins with its library's hash, so no stored type changed. A refusal was the other option, but it would have met sound libraries that only share a NetCDF.

**Cost.** Such libraries are loaded once more for each other. If both allocate the same shared array, [they stay apart](common-library-is-set-up-twice.md).

That put the other library's calls in each kernel's record, so a job that an earlier release had begun could not go on, as an independent tester (a model) found. New jobs now carry a note, and one without it keeps its split variables until it is exported and resumed.

**What remains.** Libraries are loaded together only through their set-up calls. So one that has had none keeps to itself what its `stencil_init` sets, as an independent tester (a model) found. Any set-up call to it mends that.

**Test.** `test_set_up_calls_reach_a_common_library` and the next in `python/tests/test_libraries_like_programs.py`.

**Now open again.** This fix is [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), and its tests are expected failures.
