# A kernel cannot use an enumeration that inherits from a dataclass (open)

Reports: new.

**How it shows.** With `class Planet(Body, enum.Enum)`, the job fails as it loads the kernel.

**Cause.** A host makes each member by calling the enumeration's bases with its value. That is an instance of the dataclass, and not the arguments that made it.

**Tried and undone.** Such members were made without those calls, and then given their attributes. But a set or a dictionary of members that one of their methods names is built before that, and hashed them while they were empty.
If the dataclass had defaults, `self in HEAVY` was then false with no error. A failed job is the lesser harm, so the bug stays.

**Test.** `driver/enum_with_a_dataclass` among the known issues.
