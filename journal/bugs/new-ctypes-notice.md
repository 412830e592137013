# A kernel that uses `ctypes` is said to have changed in every run (fix undone)

Reports: ctypes notice.

**How it shows.** A rerun with a `State`, or a resume, of an unchanged script says that such a kernel "has other code, or captures other data". The job goes on rightly.

**Cause.** Its image has a random stamp of its driver, so that workers load its libraries again for a new one. That is in the kernel that the job declares.

**What was tried.** The stamp's words became parameters of its launches, like [the ids of open files](new-dataset-notice.md). That ended the false notice, and also the true one:
a job went on in silence with a library that had been rebuilt, and its answer was neither library's. That is worse, so it was undone.
Putting checksums of the libraries in the declared kernel was not tried. They would miss one whose name is computed, or that a task builds.

**Test.** `testing/known_issues/driver/ctypes_kernel_is_said_to_differ.py`, which is expected to fail. `test_one_whose_library_was_rebuilt_is_said_to_differ` in `python/tests/test_caches.py` keeps the true notice.
