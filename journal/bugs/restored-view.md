# A restored view was no longer tied to its array

Reports: restored view.

**How it showed.** A loop set `state.row = table[0]`, with `table` undeclared. A driver that had skipped steps wrote to one of them, and the other stayed as it was, so the answer was wrong.

**Cause.** The script's own objects are saved by their paths, but a view of one was saved as a copy.

**Fix.** A restart point also holds the path of an array with the same memory, and the view's place in that. If the new driver's array has the same layout, and the same bytes in that place, the state gets a view of it.
Otherwise it gets the copy, as before, so an edited or random table never replaces what was saved. Nothing is refused. A kernel may now capture both the view and its array.

**What remains.** The view is still a copy if no path of items and plain attributes leads to its array, if its items differ in the new driver, as with scratch, or beyond the state's first 1,000 objects. So is a read-only view of a declared array. That is *rest of restored view*.
Making no restart point in those cases was not tried: it would take them from every loop that only reads such a view.

**What it made worse.** If two arrays with the same items have changed places in the new driver, the view is tied to the wrong one, and a later write to that one spoils an answer that was right with a copy.
A list in the order of a set does that, and so does a loop that reverses a list of equal arrays, since that change goes unnoticed. Whole arrays were already found by path, with the same flaw. [That has since been fixed](new-exchanged-arrays.md).
A rerun is also refused, where a copy of the base let it pass, if a kernel captures the view and the rest of a small base differs from run to run.

**Cost.** If the script has arrays, the driver walks through the state once more for a restart point. Earlier versions cannot load one with such a view. Earlier exports hold copies, as before.

**Test.** `test_a_view_stays_tied_to_the_scripts_array` and the one that follows it in `python/tests/test_restart.py`.
