# Ctrl-C could be lost during a launch

Reports: new.

**How it showed.** `test_ctrl_c_cancels_the_job` once waited for a driver that went on launching. Of some 800 interrupts in a job's first 20 ms, 3% were lost without a word.

**Cause.** Guards took any exception for a changed or absent value. Reading a function's `__code__` runs the driver's audit hook, so Python could raise `KeyboardInterrupt` inside a guard, at every launch.

**Fix.** Guards pass on `KeyboardInterrupt`. We tried passing on `SystemExit` too, but then asking for an unset slot could end a sound script through its `__getattr__`. Not asking refused slots that are filled lazily.

**Cost.** None.

[Other ways of losing an interrupt](new-ignored-interrupt.md) were fixed later.

**Test.** `python/tests/test_guards.py`.
