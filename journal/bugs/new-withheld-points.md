# Ordinary loops made no restart points

Reports: withheld points.

**How it showed.** A loop warned, and made no restart point, if its `State` held a running mean of masked arrays with a fill value, or of xarray's with a coordinate that is no index, or after `state.wind = monthly[3]`.
That was a regression, from the fixes of [*restored view*](restored-view.md) and [*exchanged arrays*](new-exchanged-arrays.md).

**Cause.** Arithmetic shares the fill value or the coordinate with its operand. No path led to those, so they would have come back as copies. A position in a list was not trusted.

**Fix.** The sharing is restored, and not excused. Paths now lead to the fill values, masks, coordinates and array attributes of the script's data. The state gets the new driver's own, or the same view of it, if that has the saved items. Otherwise it gets the saved ones, and the driver says so.
An array whose path is not sure is saved with a hash of its contents, if no other array of the script's has those. A new driver finds it by that, wherever it lies. If none has them, or several do, as after an edit, it goes by the path and says so.

**Tried and failed.** At first any path to the data would do, so that a list of masked arrays had points too. But most fill values and coordinates are equal, so a driver whose list had another order tied the state to the wrong one.
A later write to that silently spoiled an answer that had been right, with a copy or with no points. The path of the data must now be sure; that of its fill value need not be.

**Tried and failed, for selections.** A selection from masked or xarray data, such as `winds.isel(month=3)`, was restored as the view at the same offset of the new driver's data, if the path of that was sure. A library's object that holds a writable array was saved by its sure path alone.
Those loops then had points. But an unchanged script whose labels come from a set got the row of salt for `data.sel(name="heat")`. Keeping the saved items where they differ does not help if the rows are equal at the point: a later write to salt then silently reached the state.
Data around a scratch array lost what the skipped steps had written. All these are right without points, so the change was undone (`test_nor_is_a_selection_taken_from_another_row`).

**Tried and failed, for other items of a list.** A dictionary, an object or data in a list was found by its contents, then by what only it held, and then by its position. `state.phase = phases[1]` then had points, also if the list came in another order or held a time stamp.
But two scripts that are right today got the wrong item. One numbers its tracers in the order of a set, so that `{"name": "heat", "slot": 0}` becomes `{"name": "heat", "slot": 1}`, beside `{"name": "salt", "slot": 0}`. The other is resumed with `[{"dt": 2}, {"dt": 1}]` doubled, so that the old first item equals the new second.
`test_nor_is_an_item_of_a_list_taken_for_another` keeps both out.
The fill value, mask and coordinates of data in a list were found by the data's contents, which gave running means their points. But after an edit that shifted the list by one, the state was tied to the neighbour, and a write to that spoiled it (`test_nor_is_one_that_has_anothers_old_contents`).

**What remains, and why.** Points are withheld for selections, for those items and their parts, for equal arrays in a list, and for look-alikes with several names. That is *rest of withheld points*.
Take `names = list({"heat", "salt"})` and a list `items` of equal objects in that order. One script does `state.held = items[names.index("heat")]`, and another `state.held = items[0]`. If heat comes first, both have the same variables and the same state at the point.
If it comes second in the next driver, they again have the same variables, but the first needs `items[1]` and the second `items[0]`. Only the skipped steps tell them apart, and a point deletes their record. So a point made there must give one of them the wrong item, or refuse an unchanged script.
The same holds if `first = items[0]` is another name for an entry of a dictionary. Proving from a script's code that its list has a fixed order was not tried: that order can come from any library.

**Cost.** The driver walks through the script's variables once more as the loop begins, and for each point whose state shares such a part. The arrays of a list's shape are hashed once in each driver. Earlier versions cannot load such a point.

**Tests.** `test_steps_are_skipped_and_what_is_shared_stays_so` and the one that follows it in `python/tests/test_restart.py`. In `test_arrays_that_change_places_are_not_mistaken`, arrays of different shapes now let steps be skipped, with the same answer.
