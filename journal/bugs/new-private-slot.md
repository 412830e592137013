# A kernel could not use an object with a private slot

Reports: new.

**How it showed.** A job failed as it loaded a kernel that captured an object whose class had `__slots__ = ("__rate",)`.

**Cause.** Cloudpickle leaves a class's slots out of its members by the names in `__slots__`, which Python has changed if they are private. Such a slot was then sent by its name, which the host's copy of the class lacks.

**Fix.** The pickler leaves those out too. Their values travel with each object, as others do.

**Cost.** None.

**Test.** `test_a_slot_may_have_a_private_name` in `python/tests/test_captured_objects.py`.
