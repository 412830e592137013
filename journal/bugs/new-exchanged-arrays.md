# A driver that skipped steps took one array for another

Reports: exchanged arrays.

**How it showed.** A loop put `tables[1]`, or a view of it, in its `State`. The list was made from a set, so the next driver had another array there, and a later write to that spoiled the answer. A loop that reversed a list of equal arrays did the same.

**Cause.** A restart point names an undeclared object by its path, and trusted any path. For views that came with [the fix of *restored view*](restored-view.md). Also, variables were compared one by one, which does not show that equal objects have changed places.

**Fix.** A new driver cannot fall back on repeating the steps, since their record is deleted. So the loop warns, and makes no restart point, while its state holds or views an object whose path is not sure.
A path is sure if every way to the object consists of variables, attributes and keys that are strings, and is as it was when the loop began. If the object has several names, there must be no other of its class, or of its shape and type.
Nor is a point made once the loop has changed which of the script's paths lead to one object.

The arrays of the report are equal. One that is unlike all others [is now found by its contents](new-withheld-points.md).

**Cost.** A loop with `state.phase = phases[1]` or an array that equals another had restart points, and now has none until it keeps a key or a copy, or the list becomes a dict by name. Two tests had that form, and now use a dict.
Each restart point walks through the script's variables twice more. No format has changed, and points that earlier versions made are trusted as before.

**Limits.** If a variable itself means something else in each run, as an index into such a list does, the script is as if edited: the saved state stands, and the driver names the values that differ.
It names none if the variable means one of two equal arrays. [That has its own page](new-shifting-name.md).
A declared list in another order [has its own page](new-declared-order.md).

**Tests.** `test_arrays_that_change_places_are_not_mistaken` and the one that follows it in `python/tests/test_restart.py`.
