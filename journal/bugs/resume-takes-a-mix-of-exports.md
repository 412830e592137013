# A resume accepted a mix of two exports

Found by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** A user copied each export over the last, and one copy was cut short between two files. The resumed job ended with 169 in one tile and 200 in the other.

**Cause.** A file's checksum covered only its own bytes. Workers also loaded whichever export the folder held by then.

**Fix.** The seal lists a hash of each file's place and checksum, salted with the export's identity. A resume and `open_checkpoint` check every file against it, and workers check again what they load. The loading kernel is also told which export to expect.

**Cost.** A seal and a resume open each file, where they only asked for its length. An export whose arrays were edited cannot be resumed.

**What remains.** Two exports of earlier releases have no list, so a mix of those is not noticed. No fix exists: a chunk holds only its items and their checksum, so the mix is, byte for byte, the export of a job that had those values. The files' times tell nothing, since a copy changes them.

**Test.** `python/tests/test_mixed_exports.py`.
