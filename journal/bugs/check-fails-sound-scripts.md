# A check failed sound scripts that rename, link or list results, and changed real folders

**Found by** an independent tester (a model), on the fix that keeps a check from overwriting results.

**How it showed.** With results outside the working directory, `os.replace` gave `EXDEV`, a relative link that was made anew led nowhere, and a listing missed the job's own output. A folder's new mode stayed after the check, and so did a new folder that had been renamed.

**Cause.** Only a path's last part was sent to its private copy, and all copies lay in `TMPDIR`. Links among a path's folders, listings and folders themselves were still the real ones. New files were known by their names alone.

**Fix.** Copies lie on their file's own file system. Paths are resolved through the links as the run has left them. A folder whose entries differ is listed from a stand-in, one that is renamed is copied, and a change to one's mode goes to a dummy. New files in a renamed folder are known by their inodes.

**A second tester** (a model) then changed a real file through a new hard link, and missed an output's new parent folders. Such a link now becomes a copy at its first change, and those folders are made.

**Not chosen.** Making new files private too would need no marks and no clean-up. But sockets, the dynamic linker and static programs are not observed, and would not find them.

**What remains.** A listing through an open descriptor shows the real folder's names, and `fchmod` through one reaches the real file.

**Test.** `test_links_and_folders_are_copied_too` in `python/tests/test_checked_files.py`, on one disk and on two.
