# An object is rebuilt before its package has the script's settings (open)

Reports: new, as *rebuilt before settings*.

**How it showed.** After `ocean.GRAVITY = 2.0`, a captured object whose `__setstate__` computes a pressure from that had the pressure for 1.0 in a kernel, with no error.

**Cause.** A host unpickles a whole snapshot, and only then sets the packages' variables. Until then they are the package's own, or those of the previous kernel.

**Not tried.** The variables are in the same pickle as the kernel's objects, and may refer to them. Plain ones could be sent and set first, which changes the snapshot's format.

**Test.** `testing/known_issues/driver/object_rebuilt_before_settings.py`, which is expected to fail.
