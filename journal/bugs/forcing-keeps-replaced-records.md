# A forcing kept the records of a file that was replaced

Found by an independent tester (a model), on labelled data.

**How it showed.** A resumed script wrote its forcing file with another amplitude. The tiles went on with the two records that they held.

**Cause.** A held record is known by its file's path and header. A task that held it opened no file, so no check of versions ran.

**Fix.** A process trusts a held record only if it has itself read those very bytes from the file, under the present kernel. Otherwise it reads the record again, which also brings the file under the rules for inputs.
It compares checksums at each call, since a rollback can give it back an older tile. Each driver's kernel has a new token, which no rerun compares, and the driver takes another when it sees that a needed file has changed.
A task returns a checksum only if the bytes are new to its tile, so its result does not depend on what its process remembers.

A tester of this fix (a model) found that a job failed if the name of a used-up file was given to later days. A file with another header now counts as gone, like a deleted one: its held records stay, and none is read from it. The driver also missed an update of a store whose link had moved, and now resolves a path again when its stamp changes.

| Other design | Why not |
|---|---|
| The file's time in the tag | It fails the replay of a script that writes the same file again |
| A digest of the contents in the tag | It reads whole archives at each start, and refuses running jobs |
| Each task looks at the file | Every step would use a file, which costs tiny tasks several times their work |

**Cost.** Each task hashes the one or two records that it uses. The driver calls `stat` on their files, or on all of them if the time is a `Value`. A tile reads its records once more after a move or a new driver.
A resume that may not use a changed input now fails at the first `at`, and not at the next record.

**Limits.** The driver does not see another program's write to a chunk within a Zarr store, or a kernel's write during a loop that workers run.

**Test.** `python/tests/test_replaced_forcing.py`.

**A name that is used for other times.** The next `at` failed if a used-up file was deleted and its name reused, while tiles held one of its records. Taking any other header for a deletion served that, but an independent tester (a model) then got old values from a file that had gained a record. That was undone.
A task now looks for the held record's time in the new file, in that file's own units. The record stays if the file's times do not reach it, or if the file has the same values there. Otherwise the job fails as before.
