# A resume in a copied folder knew none of the job's files

**Found by** earlier testing. It was a known issue.

**How it showed.** An input that tasks named by a relative path had changed in the copy, and the resume gave 16 for 4. A set-up that cleared results did so there.

**Cause.** An export names files by absolute paths.

**Fix.** An export says where it was written. If it is resumed from elsewhere, each file is named once more, where it would be had it come along.

**What failed.** An independent tester (a model) copied an export alone into another experiment's folder, and it took that one's inputs for its own. So the files are followed only if one of the results has been moved along, or a task's file has an exact copy there.

**What remains.** Nothing says where the files have gone if the export has not moved with them, or if no such result has. A copy of a file of over 256 MiB is not compared, since such a file is known by its time.

**Test.** `python/tests/test_moved_exports.py`.
