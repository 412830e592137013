# A task was refused for reading its own addition

**Who found it.** The generated programs of `python/tests/test_file_histories.py`, which a model wrote.

**How it showed.** With no fault, a task appended to an input that an earlier task had looked at, and then renamed it. The job failed, saying that the input had other contents.

**Cause.** A file was hashed when it was first read, so the version that the task had "found" included what it had just added.

**Fix.** Only the bytes that were there before the task are hashed. A file that is too large to hash is still known by its later length.

**Cost.** None.

**Test.** Seed 13 of those programs.
