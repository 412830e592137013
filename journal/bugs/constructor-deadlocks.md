# A constructor that opened a file deadlocked its worker

- **Found by:** an independent tester (a model).
- **How it showed:** A job hung in a core's first task.
- **Cause:** A constructor holds the dynamic linker's lock while it waits for the observer of files. The observer's thread needs that lock to start, and for its first use of each thread-local with a destructor.
- **Fix:** The observer starts, and touches the thread-locals of locks and channels, before anything is observed. Its check of an attempt, which a write needs, reaches Tokio through another thread.
- **Cost:** One more thread in each worker.
- **Test:** `test_a_constructor_may_open_a_file` in `python/tests/test_native_set_up_like_c.py`.
