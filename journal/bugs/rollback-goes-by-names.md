# A rollback missed what belongs to a file and not to its name

**Found by** an independent tester (a model), with random programs under faults.

**How it showed.** Tasks added to one file under two names, and after a rollback a line was there twice. And a job failed if its task read and added to a file of over 256 MiB, although the file was right.

**Cause.** Each name had notes of its own, so each took the other's bytes for a stranger's. A log that was cut back kept its new time, by which a huge file is known.

**Fix.** A rollback joins the notes of all names that still lead to one file. A span notes the file's time, and a cut puts that back.

**What remains.** A name that is made after the checkpoint is noted as absent, so a change under it alone is not undone, and the job fails. To copy the file at each `link` would copy every input that a task links to.

**Tests.** `python/tests/test_rollback_of_inodes.py`.
