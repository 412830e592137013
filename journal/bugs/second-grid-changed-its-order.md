# A second grid of one shape changed its order

**Found by** a review (by a model) of the upgrade steps.

**How it showed.** Under 9819ecfa, grids of one shape shared their labels, so an array on the second was flipped or transposed to suit the first. Once they shared nothing, that array stayed as it was, and a kernel's north became south with no word.

**Cause.** A script that declares no labels does not say which it means.

**Fix.** An array or a file of weights from which such a grid learns is also matched to the other grids of its shape. If one of them would rearrange it, it is refused until the grid has `dims` and `coords`. An array that lies at other places is plainly another grid's, and passes.

**Cost.** Two unrelated grids at the same places in opposite orders must be declared.

**What remains.** A grid with only plain arrays has the same numbers as before, but its output no longer has the other grid's coordinates.

**Test.** `test_a_second_grids_order_is_not_guessed` in `python/tests/test_ambiguous_labels.py`.
