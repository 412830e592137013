# The controllers' log kept secrets in the clear

**Who found it.** An independent tester (a model), on secrets and other accounts.

**How it showed.** After a job had ended, its controllers' folders held an argument and 14 forms of dummy secret that no kernel read. A weak secret could be guessed from its digest, whose key lay beside it.

**Cause.** A list of patterns decided what was a secret, and all else was stored as it was.

**Fix.** [The log is encrypted](../encrypted-log.md). The text file `controller.log` lies in the same folder and quoted each job's error, which can hold a password. It now says only that the job failed.

**Cost.** 32 bytes for each entry, and a copy of each snapshot in memory while it is written.

**Test.** `python/tests/test_encrypted_log.py`.
