# An object is rebuilt before its package has the script's settings (open)

Reports: new, as *rebuilt before settings*.

**How it showed.** After `ocean.GRAVITY = 2.0`, a captured object whose `__setstate__` computes a pressure from that had the pressure for 1.0 in a kernel, with no error.

**Cause.** A host unpickles a whole snapshot, and only then sets the packages' variables. Until then they are the package's own, or those of the previous kernel.

**Tried and undone.** Three fixes were written and run. With each the case held, and a script that is right today gave a wrong answer with no error.

1. The variables that hold plain numbers and strings were sent in the header, and set before the load. An object that was made *before* the script's assignment then gave 8 for 5. It pickles to the same state as one that was made after it, so no order of loading serves both.
2. The object's float attributes were sent too, and put back after its `__setstate__`. An object that notes in a float which day's table its process has read then never read the table in the host: 1 for 21. Its `__setstate__` resets that note on purpose.
3. If those floats differed from the driver's, the host set the variables and loaded the snapshot again, and kept the second copy only if its floats agreed. An object that notes the time and registers itself in `__setstate__` was then registered twice: 3 for 2.

**Not tried.** A refusal whenever the floats differ, since the sound objects of the last two scripts differ so too. Nor a second load only for objects whose code can be seen to read a changed variable: that would make the third fault rarer, but not remove it.

**Test.** `testing/known_issues/driver/object_rebuilt_before_settings.py`, which is expected to fail.
`test_a_packages_object_that_rebuilds_itself_gives_pythons_answer` in `python/tests/test_installed.py` keeps the three new faults out.
