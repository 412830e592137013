# A rollback left an empty log where there had been none

**Found by** the generated test of tasks' files.

**How it showed.** Once, under load, a job failed after two killed workers: a task read a log that was to be absent.

**Cause.** Probably a dying host. A rollback only empties a log that a stranger has open, and knows workers' programs by their environment. A process that exits loses that before it closes its files. This is from reading the code; the failure did not repeat.

**Fix.** A process that is exiting is no stranger.

**Test.** `test_kills_and_pauses`, in `python/tests/test_file_histories.py`, which shows it only by chance.
