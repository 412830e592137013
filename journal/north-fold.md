# The north fold

Most global ocean models use a tripolar grid, whose last row is joined to itself. Before, that took a graph and kernels that packed their own edges, and so ruled out automatic tiles.

## Who supplies a margin

| Option | Verdict |
|---|---|
| Symmetric tiles, each facing exactly one across the fold | Rejected. Tiles are split by rounding down, which is not symmetric, and exports, output and Python all share that rule. Staggered points are shifted by a column in any case, so one tile is never enough |
| Links to whichever tiles hold part of the image | Rejected. Links belong to the grid, and would have depended on each field's shape and point |
| **Always three links, each supplying whichever columns it holds** | Chosen. Both ends compute the same box, so no indices travel. Tiles must be three cells thicker than their halo |

One formula covers both pivots, four kinds of point, and fields with an extra face: in half cells, item `i` lies at `2i + offset`, and its image is item `pole - offset - i`.
Turning a box by half a circle reverses its row-major order, so the land in a margin is the land of that box, read backwards.

## Points on the fold are left alone

NEMO's exchange also overwrites one half of the last row with the other. Stencil's does not. An exchange would then change a field that the launch only reads, and the neighbours
within that row would need the overwritten values, which is a second exchange. MOM6 shows that the copies stay equal if expressions are bracketed symmetrically, and the ocean example does the same: after 600 steps they agree exactly.
That is a real limit for a port of NEMO whose arithmetic is not symmetric, since its two copies may drift apart by rounding.

## Signs of zero

A vector's sign bit is flipped, so zero becomes `-0.0`, as it does in NumPy and in Fortran. Land is hidden afterwards, and so is `0.0`, like a tile that is left out of the job. In the other order the sign would have depended on the tiling.

Tiles on the fold do not compute their edges first, because their strips are deeper than the halo. We have not measured what that costs.
