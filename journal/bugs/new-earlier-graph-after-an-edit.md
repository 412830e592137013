# An earlier export was refused if its graph followed an edit of a star grid

Reports: new, from the review of [grids 9](grids-9-edited-tiles-lose-data.md).

**How it showed.** A script with faces on two axes removed a tile, declared a graph, and declared its state. Its resume said that a grid's edges follow from its tiles.

**Cause.** Exported edges name their topology by number. The one that is now declared for corners had taken the graph's.

**Fix.** The edges of an export from before `has_all_faces` are numbered past such topologies.

**Cost.** None.

**Test.** `test_an_earlier_releases_graph_may_follow_an_edit_of_a_star_grid` in `python/tests/test_exports.py`, on an export by the earlier code.
