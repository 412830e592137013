# A restored view was no longer tied to its array

Reports: restored view.

**How it showed.** A loop set `state.row = table[0]`, with `table` undeclared. A driver that had skipped steps wrote to one of them, and the other stayed as it was, so the answer was wrong.

**Cause.** The script's own objects are saved by their paths, but a view of one was saved as a copy.

**Fix.** A restart point also holds the path of an array with the same memory, and the view's place in that. If the new driver's array has the same layout, and the same bytes in that place, the state gets a view of it.
Otherwise it gets the copy, as before, so an edited or random table never replaces what was saved. Nothing is refused. A kernel may now capture both the view and its array.

**The second fix.** At first the view was still a copy if the script reached its array through a function, a module or xarray, if that was scratch, or beyond the state's first 1,000 objects. So was a read-only view of a declared array, and a whole array or list that only a function names.
Paths now include the globals of the script's functions. In the other cases the loop warns and makes no restart point, so a new driver repeats those steps: before each point, the driver looks whether the script can reach the memory of any writable array, or any container, that would come back as a copy.
The indexes of pandas are left out, since they never change. If the state is like that as the loop begins, a new driver keeps its own objects where they are equal to the saved ones.

**What remains.** If the new driver's array has other items, the state gets the copy, and the driver says so. That is *rest of restored view*. The saved items must stand, an edited table must take effect, and a view must equal its array: no restored state has all three.
A table that was edited needs the first two, and a test requires that. One that differs by chance may need the third, and the driver sees the same other bytes in both cases. Repeating the steps is no way out then, since their record is deleted.
The first form of the check missed objects in sets or under keys such as `0.5`, objects with slots, iterators and byte arrays; it now finds them.
It does not look into the cache of a function, or for containers inside objects that pickle themselves, and a base that is read-only is taken to stay so. The loop's first point cannot be withheld, so what no path leads to then is still a copy.
That is *unseen sharing*, [which has since been narrowed](new-unseen-sharing.md).

**What it made worse.** If two arrays with the same items have changed places in the new driver, the view is tied to the wrong one, and a later write to that one spoils an answer that was right with a copy.
A list in the order of a set does that, and so does a loop that reverses a list of equal arrays, since that change goes unnoticed. Whole arrays were already found by path, with the same flaw. [That has since been fixed](new-exchanged-arrays.md).
A rerun is also refused, where a copy of the base let it pass, if a kernel captures the view and the rest of a small base differs from run to run.

**Cost.** If the script has arrays, the driver walks through the state once more for a restart point. Earlier versions cannot load one with such a view. Earlier exports hold copies, as before.
A loop that only reads such a shared object loses its restart points until it keeps a copy. That is *rest of withheld points*; [running means have theirs again](new-withheld-points.md). Its record then grows as with no `State`, by 13 bytes for each statement and 9 for each value on three machines, and its exports allow only the edits that those without one do. With [the fix of *exchanged arrays*](new-exchanged-arrays.md), a point took about four times as long in a script with 20,000 lists, 1.3 s for 0.3 s on a busy machine. Points are spaced to take 2% of the time, so they are then further apart.

**Test.** `test_a_view_stays_tied_to_the_scripts_array` and the one that follows it, and `test_nothing_comes_back_apart_from_what_it_shares` and the three that follow it, in `python/tests/test_restart.py`.
