# A mask of tiles with another seam put the land half a turn away

Found by an independent tester (a model), on labelled data.

**How it showed.** The grid ran from 0 to 360 degrees, and the mask from -180 to 180.

**Cause.** A mask with an item for each tile was only ever flipped.

**Fix.** If each tile has one of its longitudes near its middle, each takes that item. A first version took any in the tile, and an independent tester (a model) showed that it rolled masks that are labelled by their edges.

**Test.** `test_a_mask_of_tiles_may_have_another_seam`, in `python/tests/test_other_coordinates.py`.
