# Some subclasses and members of enumerations arrived incomplete

Reports: found in the review of driver 22.

**How it showed.** The fix of driver 22 failed the job for a user's subclass of `pd.Timedelta` or `np.str_`, and dropped the `fold` of a subclass of `datetime`. Two older faults came out with them: the members of a script's enumeration lacked the attributes that its `__init__` had given them, and a dictionary that was its own `__dict__` arrived as two.

**Cause.** A subclass was rebuilt by its built-in base although a library's class lay in between, and by an old protocol. A host makes an enumeration from its values alone.

**Fix.** A class in between that says how it is pickled is left to do so. The attributes of members travel with their class, if the kernel can name them.

**Test.** `test_a_subclass_keeps_all_that_its_base_holds` and the two that follow it in `python/tests/test_captured_objects.py`.
