# A kernel could not use an enumeration that inherits from a dataclass

Reports: new.

**How it showed.** With `class Planet(Body, enum.Enum)`, the job failed as it loaded the kernel.

**Cause.** A host made each member by calling the enumeration's bases with its value. That is an instance of the dataclass, and not the arguments that made it.

**Fix.** Such members are made without those calls, and are then given their attributes as plain objects are. Other enumerations travel as before.
A host also hashes the values again once all is loaded, since a dataclass that names its enumeration is not complete when that is made.

**Cost.** One more pass over a kernel's objects as it is loaded.

**Test.** `test_an_enumeration_may_inherit_from_a_dataclass` in `python/tests/test_captured_objects.py`.
