# Libraries that each set a common one up

**The problem.** Libraries of kernels that link to a common one [are loaded together](bugs/common-library-is-split.md), as in one program. At 82057b98 each had its own copy, so some programs set the common one up from each. Together, those [failed](bugs/common-library-is-set-up-twice.md), or [got each other's values](bugs/swapped-init-in-an-unseen-block.md). Two special cases had grown for them, and each had holes.

**The choice.** Libraries are [no longer loaded together](bugs/fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition). That alone leaves no program worse than at 82057b98. The best rival, below, is in commit fbf52395, but for its call in `Libraries::kernel`, which filters the siblings and their calls by what it returns.

**The rival's rule.** Before a kernel is loaded, a muted copy tries the libraries together. Another library is left out, as at 82057b98, in two cases.

- The `stencil_init` of each sets the common files up, and the other's changes what this one's has left. Memory that cannot be read counts as changed.
- The set-ups fail together, though each side succeeds by itself.

Otherwise a library's own `stencil_init` runs first, and set-up calls run in the driver's order.

| Option | What came of it |
|---|---|
| Choose the order of the `stencil_init` routines that leaves memory nearest to what the library's own leaves (4c9c93ad) | No order is right if the common library numbers its callers, and blocks that are not noted were not compared. Both were silent |
| Go apart after Fortran's "already allocated", for two libraries (4c9c93ad) | It missed `stop`, an error code and three libraries. The failed attempt had already written its files |
| **Never load libraries together** | The simplest, but a set-up call then silently misses the other library |
| Never load two together that each have a `stencil_init` | No trial is needed for those, but it splits libraries whose routines set only their own variables |
| Put the common files back between the routines | The other library would keep a number or a pointer that now belongs to this one |
| A trial | It passed the cases of all these in `python/tests/test_libraries_with_a_common_one.py`, with about as many lines as the first two |

**Wrong guesses.** A muted set-up was thought to leave no files, but it makes those that are missing. So a call that is yet to be launched is tried as a task is, on private copies. A log that is opened twice does not fail on trial, since each opening gets another private file, so Fortran's units are asked for their names. To allow that, as a plain gfortran 12 program does, would lose lines, as it does there.

**The rival's cost.** A worker runs the set-ups once more after each set-up call, and up to three times more for each other library if there is a conflict. A library that shares no file pays nothing.

**What the rival leaves.**

- A C++ exception that nothing catches ends the worker, on trial too.
- Libraries that are apart do not see each other's set-up calls, even to other variables. A third that conflicts with neither follows the first.
- A call that fails for a reason of its own is also tried without the others. If it needs their tables, the job fails with a crash and not with the call's error.
- A pointer that dangles counts as unreadable memory only while something is mapped there, so machines could differ about it. That is from the code, and was not seen.
- A library that has had no set-up call keeps its `stencil_init` to itself. To load it with the others from its first launch would make a loop's first step unlike the rest, which a restart point cannot hold. To do so for every library that the script has opened would change the answers of scripts that open two variants of a model.
