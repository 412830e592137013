# A host's singleton outlived what was made with it

Reports: new, from the [fix for progress bars](new-thread-of-a-progress-bar.md) and [its first correction](new-singleton-stayed-behind.md).

**How it showed.** A package's `__new__` made one instance, and filled another attribute of its class at the same time. After a change of kernels that attribute had its default again, and the answer was silently wrong.

**Cause.** Hosts kept the instance, but were sent the driver's value of the other attribute. So nothing filled it again.

**Fix.** The rule no longer guesses from `__new__`. It leaves only the thread of `tqdm` to the hosts.

**Cost.** Another class that starts a thread with its first instance may start one at each change of kernels.

**Test.** `test_a_hosts_singleton_does_not_outlive_what_was_made_with_it` in `python/tests/test_installed.py`.
