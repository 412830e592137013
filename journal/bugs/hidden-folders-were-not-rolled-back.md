# Files in hidden folders were not rolled back

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** A tally in `~/.model` gave 14 for 8 after a kill.

**Cause.** Hidden entries of the home folder and system folders were exempt from everything.

**Fix.** Changes there are copied, fenced, synced and undone like others. They are still held to no rules, since libraries share files there between partitions, and to refuse those would break sound programs.

**Cost.** Reads there take longer once a job has rolled back.

**What remains.** Packages, `/run` and well-known caches are left alone, since other processes use them at any time. Inputs in exempt places are not compared, and the driver does not wait before it uses them.

**Test.** `test_a_hidden_folder_of_the_home_folder_is_put_back` in `python/tests/test_rollback_of_files.py`.
