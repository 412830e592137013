# Reductions guessed from the shape of their terms where land and shared faces lie

Reports: grids 1, grids 2.

**How it showed.** The sum of one level of a staggered field counted shared faces twice. With 32 levels on tiles of 32 x 32, one tracer was masked along levels and rows, and a histogram of 64 bins on tiles of 8 x 8 was masked like cells. There was no error, and on automatic tiles right histograms failed the job.

**Cause.** `Coast` took the first meaning that fitted a shape, and took every other shape for a subtotal.

**Fix.** Terms can say what they are, in Python, C and Fortran. Without a label they keep the meaning that they had, and no new layout is guessed. But `Terms` now lists the other meanings that fit, and refuses the terms unless all give the same total, or their zeros are exactly the land. A trial on an automatic tile whose parts are ambiguous cuts the tile in other ways. An array with exactly the shape of the cells or of a field is still taken for that, as the guide says, unless [its axes are seen to have moved](grids-2-transposed-terms.md).

**Cost.** Some scripts that were right by luck now need a label: `area[..., None] * dz` on a tile with as many rows and columns as levels has the shape of `dz[:, None, None] * area`. Ambiguous terms are added once for each meaning. The C and Fortran interface has version 4, and older libraries still load. The listings of the wire and log formats have changed, though nothing that is stored has.

**Test.** `python/tests/test_terms.py`.
