# Another account could have the Slurm script delete any folder of yours

Reports: none; found in the review of safety 2 and 3.

**How it showed.** In a shared folder such as `/tmp`, another account made `stencil-JOBID` before the batch job began. The script took it for a
requeue, read from it where the nodes' data folders were, and at the end deleted the folder that it named, which held the user's own files.

**Cause.** The fixes of safety 2 and 3 made the script believe a folder that it found. It did not ask whose that was.

**Fix.** Only a private folder of the user's own is gone on from. In a project's folder, another account could rename and fill an open one.

**Test.** `test_a_folder_that_another_account_planted_is_not_believed`, under a real Slurm.
