# Ordinary loops made no restart points

Reports: withheld points.

**How it showed.** A loop warned, and made no restart point, if its `State` held a running mean of masked arrays with a fill value, or of xarray's with a coordinate that is no index, or after `state.wind = monthly[3]`.
That was a regression, from the fixes of [*restored view*](restored-view.md) and [*exchanged arrays*](new-exchanged-arrays.md).

**Cause.** Arithmetic shares the fill value or the coordinate with its operand. No path led to those, so they would have come back as copies. A position in a list was not trusted.

**Fix.** The sharing is restored, and not excused. Paths now lead to the fill values, masks, coordinates and array attributes of the script's data. The state gets the new driver's own, or the same view of it, if that has the saved items. Otherwise it gets the saved ones, and the driver says so.
An array whose path is not sure is saved with a hash of its contents, if no other array of the script's has those. A new driver finds it by that, wherever it lies. If none has them, or several do, as after an edit, it goes by the path and says so.

**Tried and failed.** At first any path to the data would do, so that a list of masked arrays had points too. But most fill values and coordinates are equal, so a driver whose list had another order tied the state to the wrong one.
A later write to that silently spoiled an answer that had been right, with a copy or with no points. The path of the data must now be sure; that of its fill value need not be.

**Limits.** Points are withheld, as before, if the data lies in a list or has several names and a look-alike. Finding such data by its contents was not tried.
So they are for an item of a list that is no array or that equals another, and for a selection from xarray's or masked data, which shares the items themselves. That is *rest of withheld points*. No fix was tried for those.

**Cost.** The driver walks through the script's variables once more as the loop begins, and for each point whose state shares such a part. The arrays of a list's shape are hashed once in each driver. Earlier versions cannot load such a point.

**Tests.** `test_steps_are_skipped_and_what_is_shared_stays_so` and the one that follows it in `python/tests/test_restart.py`. In `test_arrays_that_change_places_are_not_mistaken`, arrays of different shapes now let steps be skipped, with the same answer.
