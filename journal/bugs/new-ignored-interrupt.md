# What a handler of signals raised could be lost

Reports: new.

**How it showed.** In a loop of launches, 53 of 1,000 exits from a handler were lost without a word. If the loop changed a captured array, 4 of 1,000 interrupts only printed "Exception ignored".

**Cause.** Guards, and the driver's trials of pickling and hashing, took a handler's exception for a failure of what they tried. And Python ignores any exception in the callback of a weak reference, which `weakref`'s dictionaries write in Python.

**Fix.** They pass on an exception whose traceback has a handler's frame. That is known by its argument, the frame that it interrupted. The class of the exception would not tell, since a sound `__getattr__` may call `sys.exit`.
A function that assigns to a parameter, or deletes one, also counts if it is a handler now, or has been one since the first job was opened.
Python has no audit event for `signal.signal`, so the driver wraps the function of `_signal` that it calls, and notes each handler that is replaced. Looking only as a job was opened missed one that was set later and removed itself (*rest of ignored interrupt*).
At first `SIG_DFL` counted as a callable object, so under Python 3.13 the error of any lookup in an enum was taken for a handler's. The tests of guards now run under 3.13 too.
The driver's weak tables now have `dict.pop` for a callback, in which Python runs no handler. None of 12,000 signals at random times was lost.

**Cost.** A walk of the traceback after each such failure, and a wrapper around `_signal.signal` in the driver.

**What remains.** As in any Python program, a callback or a broad `except` in a library can lose such an exception. So can a lookup with a default, as in a guard, if the handler raises `AttributeError`.

**Test.** `python/tests/test_guards.py`.
