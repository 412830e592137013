# A store that came back from a backup confused its files

**Found by:** an independent tester (a model), on backups and recoveries.

**How it showed:** After a project folder was packed and unpacked, a resume gave wrong files with exit 0. If the backup kept hard links, the
job failed at its first write.

**Cause:** The store's entries are named by inode. The restored files had other numbers, some of which had been those of other files.

**Fix:** A rollback first compares each kept file's number with its inode, and renames the entries if they differ.

**Cost:** A rollback looks at every kept file once.

**Test:** `a_job_goes_on_in_a_restored_folder`, in `crates/mpi-image/tests/images/backups.rs`.
