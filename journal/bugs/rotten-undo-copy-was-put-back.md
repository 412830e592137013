# A rotten copy was put back

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** One changed byte in a copy gave 72 for 8.

**Cause.** Copies had no checksum.

**Fix.** A copy's contents and its trailer each have one, and a rollback checks all that it needs before it changes anything. The copies of a cluster of format 3 have none, and are still read.

**Cost.** A copy is read once more when it is made, and once more when it is put back.

**Test.** `test_a_job_stops_if_its_copies_are_lost` in `python/tests/test_rollback_of_files.py`.
