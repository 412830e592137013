# A kernel cannot use an enumeration that inherits from a dataclass (open)

Reports: new.

**How it shows.** With `class Planet(Body, enum.Enum)`, the job fails as it loads the kernel.

**Cause.** A host makes each member by calling the enumeration's bases with its value. That is an instance of the dataclass, and not the arguments that made it.

**Tried and undone.** Such members were made without those calls, and then given their attributes. But a set or a dictionary of members that one of their methods names is built before that, and hashed them while they were empty.
If the dataclass had defaults, `self in HEAVY` was then false with no error. A failed job is the lesser harm, so the bug stays.

A second attempt gave each member the attributes of its value as it was made. That set was still wrong if a method of the dataclass named it, since it is then built before the dataclass has its `__hash__`.

**What was done.** The failure now names the enumeration and the remedy. Only a load that has failed is looked at, so nothing new is refused.

**Test.** `test_an_enumeration_that_inherits_from_a_dataclass_is_told_the_remedy` in `python/tests/test_captured_objects.py`, and `driver/enum_with_a_dataclass` among the known issues.
