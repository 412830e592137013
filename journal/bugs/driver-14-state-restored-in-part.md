# Declared state came back incomplete

Reports: driver 14.

**How it showed.** After a restart, `state.rng.spawn(1)` repeated its streams, and a subclass of `list` had lost its attributes. Also, a masked array or another object that is not restored in place lost its other name, if it first changed after the restart.

**Cause.** Only a generator's bits and a container's items were saved.

**Fix.** Restart points also hold a generator's seed sequence, and the attributes of subclasses of containers and generators. An attribute that cannot be pickled, such as a lock, stays the new script's. An object with another name stays the script's own if it pickles as the saved one did.

**Cost.** The saved state has more keys. Earlier exports lack them, and load as before.

**Test.** `test_generators_and_subclasses_come_back_whole` in `python/tests/test_restart.py`.
