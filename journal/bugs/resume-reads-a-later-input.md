# A resume's tasks read an input that the exported script had gone on to replace

**Who found it.** It was a known issue.

**How it showed.** The resumed job gave another answer, with no error.

**Cause.** An export names only the inputs that tasks have read by then, and lasting marks were kept only for files that the driver itself had read.

**Fix.** The driver also leaves one before it changes a file that tasks have read. A resumed driver compares each input of which it hears, at the latest before it finishes, and fails the job.

**Cost.** Up to three more syncs for each change to an input.

**What remains.** A change after the job, or by another job, is an edit between two runs, as a user's is.

**Test.** The first in `python/tests/test_resumed_files.py`.
