# A `NewType` or a `type` alias in an annotation failed the job

Reports: compiled 13.

**How it showed.** A kernel read a dataclass with such an annotation, and the job failed with "Can't get attribute". So it did for a `ParamSpec` or a `TypeVarTuple`.

**Cause.** These pickle by their names in the script's module, which hosts do not import.

**Fix.** The script's own travel by value (`_own_type` in `_shipping/pickler.py`).

**Cost.** The driver evaluates an alias that a kernel reaches.

**Test.** `test_the_scripts_own_types_travel` in `python/tests/test_captured_objects.py`.
