# The settings in a package's singleton stayed behind

Reports: new, from the [fix for progress bars](new-thread-of-a-progress-bar.md).

**How it showed.** After `ocean.Config().gain = 3.0`, kernels silently used the default, if the class's `__new__` also set some other attribute that was still `None`.

**Cause.** One such attribute left all that `__new__` assigns to the hosts, including the instance.

**Fix.** [Only the thread of `tqdm`](new-singleton-outlived-its-table.md) is left to them.

**Test.** `test_but_not_what_the_drivers_first_instance_has_made` in `python/tests/test_installed.py`.
