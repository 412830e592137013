# A second grid of one shape changed its order

**Found by** a review (by a model) of the upgrade steps.

**How it showed.** Under 9819ecfa, grids of one shape shared their labels, so an array on the second was flipped or transposed to suit the first. Once they shared nothing, that array stayed as it was, and a kernel's north became south with no word.

**Cause.** A script that declares no labels does not say which it means.

**Fix.** An array or a file of weights from which such a grid learns is also matched to the other grids of its shape. If one of them would rearrange it, the driver says so, and asks for `dims` and `coords`. So it does for an output that would have had another grid's axes.

**A failed attempt.** The first version refused such an array. That refused most scripts of `test_generated_labels.py`, and three of `test_places.py`, whose labelled results are right. Only a script that goes by position sees a difference, and Stencil cannot tell whether a kernel does. So the change is announced, and not prevented.

**Test.** `test_a_second_grid_says_that_it_shares_nothing` in `python/tests/test_ambiguous_labels.py`.
