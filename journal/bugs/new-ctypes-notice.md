# A kernel that uses `ctypes` was said to have changed in every run

Reports: new.

**How it showed.** A rerun with a `State`, or a resume, of an unchanged script said that such a kernel "has other code, or captures other data". The job went on rightly.

**Cause.** Its image has a random stamp of its driver, so that workers load its libraries again for a new one. That was in the kernel that the job declares.

**Fix.** The stamp's words are parameters of its launches, like [the ids of open files](new-dataset-notice.md). Hosts get the same bytes as before.

**Cost.** Up to two more parameters in each launch of such a kernel. A library that was rebuilt between two runs gets no notice, as a program does not.

**Test.** `test_nor_is_one_that_loads_a_library` in `python/tests/test_caches.py`.
