# Numba's object mode read the host's globals

Reports: compiled 7.

**How it showed.** Code under `objmode` or `forceobj=True` failed with a false `NameError`, or silently read a variable of the host that had the same name.

**Cause.** Numba finds those globals by the name of the function's module, and a host has its own `__main__`.

**Fix.** A shipped function that Numba compiles has no `__module__`, so Numba uses the function's own globals. One that reaches scratch from object mode is not shared between snapshots, since it would hold an older copy of that.

**Cost.** Such a function is compiled again for each snapshot.

**Test.** `test_object_mode_sees_the_variables_of_the_script` in `python/tests/test_jit.py`.
