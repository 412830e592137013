# A rerun accepted a log that a power cut had shortened

Found by an independent tester (a model), on power cuts.

**How it showed.** The log lacked about 20 of 40 rows, with exit code 0.

**Cause.** The point noted a length that was not on disk, and a shorter file was accepted.

**Fix.** Changed files and their folders are synced before each point. A point has the length and the inode of each log, and a driver that finds that file shorter is refused. A log that was moved away or rotated is another file, so only reading it is refused.

**Cost.** One sync for each changed file and folder at each point. Points are spaced so that this takes at most a tenth of the driver's time.

**Test.** `test_files_are_synced_before_a_point` and `test_a_shortened_log_is_refused` in `python/tests/test_skipped_effects.py`.
