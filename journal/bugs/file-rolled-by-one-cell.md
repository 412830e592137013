# A file that was rolled by one cell was taken as staggered the other way

Found by an independent tester (a model), on labelled data.

**How it showed.** Two files of one forcing had the same faces, from 0 and from 30 degrees. The field jumped by a cell between them.

**Cause.** Staggered points were compared only with the grid's centres, from which both lie half a cell.

**Fix.** They are put in the order of the first array that had their name, and refused if they lie a whole cell from it.

**Test.** `test_staggered_points_are_put_where_earlier_ones_of_their_name_lie` and the next, in `python/tests/test_other_coordinates.py`.
