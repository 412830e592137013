# A drain dropped the files in a submitted script's folder

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A script read back 114 of its 150 steps, and reported a wrong maximum.

**Cause.** The folder is on one node. The next node began with an empty one, and skipped the steps.

**Fix.** Restart points hold what the loop has changed there. If that is too much, no point is made, so the next driver writes it all again. Copying the folder during a drain was not built, since it does nothing for a machine that is lost.

**Cost.** Up to 8 MiB, compressed, in each point, and so in the controllers' log and in exports.

**Test.** `test_a_submitted_script_keeps_the_files_of_its_own_folder` in `python/tests/test_skipped_effects.py`.
