# A resumed set-up could not write its file among thousands of results

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A launch of the set-up wrote `out/grid.npy`, and steps wrote thousands of files beside it. The unchanged resume failed with "its set-up may not remove or overwrite `out/grid.npy`".

**Cause.** Beyond 1 MiB of names, an export [names the folder](resumed-set-up-wipes-results.md), and excepted only the driver's files in it.

**Fix.** It also excepts those that only the set-up's launches wrote. Those that steps have rewritten are the last to lose their own lines. A job never forgets the first 1,024 files of its set-up's launches, however many follow.

A draft with a new name in that folder was still taken for a result, and could not be renamed. Now no file is one if the script has made it where nothing was.

**Test.** `test_nor_is_one_that_a_launch_of_the_set_up_writes` and `test_nor_is_a_draft_that_the_set_up_has_just_made`, in `python/tests/test_resumed_results.py`, and `a_file_of_the_set_up_is_not_forgotten` among the controller's tests of files.
