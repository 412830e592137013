# A refused call changed the grid

Reports: grids 12.

**How it showed.** After an upload was refused for its type, the next was transposed and flipped. A refused `grid.field` still declared its field.

**Cause.** `Axes.align` learnt from an array before that was checked, and a field was declared before its initial values were.

**Fix.** `upload`, `read`, `grid.field` and `job.grid` undo what the axes learnt if they are refused. Initial values are checked first, and a field is registered last.

**Test.** `test_a_refused_call_changes_nothing` in `python/tests/test_labels.py`.
