# A jitclass failed the job

Reports: compiled 12.

**How it showed.** Under Python 3.13, with `KeyError: '__firstlineno__'`. Under any version, with `KeyError: '__init__'`, if a method named its own class.

**Cause.** Two members that Python 3.13 gives each class are not sent, and Numba expects them. A method that named the class had it made before its methods had arrived.

**Fix.** `numba_class` in `_capture/restoring.py` puts those members back, and gives the methods the class's name once it is made. If a function has defined the class, the cells that hold it travel empty, and are filled then too.

**Cost.** None.

**Later.** At first only the cells of its own methods were filled last, so it could not name itself through another compiled function. Now so are those of the functions that its methods hold.

**Test.** `test_a_kernel_may_use_a_jitclass` in `python/tests/test_shipping.py`, and `test_a_jitclass_may_name_itself` and the two after it in `test_jit.py`.
