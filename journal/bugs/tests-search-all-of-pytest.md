# Five tests searched all of pytest's objects in each step

Found by a run of CI on a busy host.

**How it showed.** `test_an_unchanged_kernel_with_a_cache_is_not_said_to_differ` passed its limit of 300 s. On an idle host it had taken 205 s, and it grew with the suite.

**Cause.** A resumable loop compares all that its script's variables reach. One of those was the fixture `capfd`, which leads to every collected test.

**Fix.** `test_caches.py` declares that fixture as scratch. No assertion or limit changed, and each of the five took 20 to 23 s.

**Two more tests depended on their process's past,** and failed in the next run, on an idle host.

- `test_a_saved_point_loads_with_all_its_keys` passed 300 s, and takes 22 s alone. Restart points search all of the collector's objects. With four million other lists in the process it took over 110 s, and 14 s once its file froze those.
- `test_they_are_given_back` saw its process grow by 30.3 tables, against a bound of 30. Alone it grows by 2 to 13. Why it was so much more was not traced. It now measures a new process, with the same bound.
