# One description of a field's layout

**Problem.** CloverLeaf and a NEMO routine were ported from the guide, and both fought the grid. A grid split an array's leading axes, so `t(i,j,k)` needed a
three-dimensional grid, with margins on its levels, and could not use automatic tiles or share a launch with a surface field. Only `halo` gave arrays with margins,
so work arrays were exchanged and checkpointed: CloverLeaf saved 18 fields, of which four are state. Margins at walls were zeroed at each exchange. And grids of 96 and 97 columns
lined up with three tiles, but not with five.

## The description

`Tiled` (`model/src/tiled.rs`) marks each axis of an array as whole, cells or faces, and has a halo depth and whether there are ghost cells. From that and a rectangle of cells
follows a `Tile`. Strips, margins, parts, land, noise and the terms of reductions are all boxes in a tile, and one function, `Tile::visit`, turns a box into runs of bytes.

| Option | Why not |
|---|---|
| A count of leading unsplit axes | It is no shorter than a count before each split axis, and WRF keeps its levels between rows and columns |
| A grid for each staggering and halo depth | Each grid has its own links in every partition and every patch, and edges first serves one grid a launch |
| Keeping levels last, and transposing for kernels | Every task would copy all its fields twice |

## Padded margins are blank

Existing routines only need the shape. The question was what the margins should hold. All three options were weighed on paper.

- *Whatever is there* costs nothing. But that depends on which exchanges have run since a move or a rollback, so a kernel that reads a margin by mistake would give answers that change with faults.
- *What the last exchange or kernel left,* as under MPI, would let one kernel compute a ring for the next. Then reading halos changes a field's state, so checkpoints could no longer
  skip fields that were only read, and an export could not be loaded on other tiles.
- **NaN before each task** is the same in every run, and makes the mistake loud. A worker remembers which margins are still blank, so a field that is only read pays once.

## Ghost cells and faces

A tile's *state* is its interior and its margins at walls. Strips run along the state, so the corner beyond a wall comes from the neighbour on that wall with no case of its own.

Ghost cells on a coast were harder, because tiles that are all land are left out, and no answer may depend on which those are. So a grid with ghost cells has a second mask, of the land that is
further from the sea than halos reach. Only that is hidden, and only tiles that lie within it are left out. Hiding nothing would have been simpler, but a kernel that also computes on land would then
carry the edges of missing tiles into the sea.

Every tile of a staggered field has one more face than cells, since that is what routines declare. We first thought of refreshing the shared face from its owner at each exchange, as MOM6 does. That too would make a read
change state. So both tiles compute it, and the trials of automatic tiles and `fetch` refuse kernels that do not.

## What levels first costs

An east or west strip of `t(i,j,k)` is a run of one or two items for each row of each level. These are **real** microseconds for all eight halos of one field of 40 levels, in the cache
(`crates/model/examples/halo_cost.rs`, least of 200 tries).

| Tile, halo | Cut, at first | **Cut** | **Fill** | Blank | Cut and fill with levels last |
|---|---|---|---|---|---|
| 32 x 32, 1 | 21.1 | 8.2 | 7.3 | 3.6 | 1.6, 1.0 |
| 32 x 32, 2 | 23.0 | 10.7 | 9.5 | 4.2 | 2.6, 1.7 |
| 96 x 96, 1 | 59.8 | 21.1 | 19.7 | 11.6 | 3.9, 2.5 |
| 96 x 96, 2 | 60.2 | 27.4 | 24.0 | 12.5 | 7.2, 4.4 |

The first version appended each run to a buffer, and called `memcpy` and recursed for each. Now the buffer is sized once, the innermost loop covers a whole plane, and runs of up to 32 bytes are copied inline. The scan of land
had the same trouble, and was 6% of the ocean example's time. In a standalone trial of 4,160 short runs, an inline test took 18 us against 24 for `memcmp` in the cache, and 40 to 94 against 115 to 162 from memory.

**Launches with levels first are not fused.** A band of their rows is not contiguous. Kernels could be given strides, but a routine that assumes contiguous arrays would then be right on whole tiles and on parts, and
wrong only when a worker happened to choose bands. Bands on copies were [removed](live-moves.md) for gaining too little. `bench/layouts/compare.py` shows the price, on the kind of step that gains most from fusion:
four memory-bound launches and one exchange on 570 MB. These are **real** milliseconds a step on eight cores of a busy host, in three alternating rounds.

| Levels first | The same, with every field padded | Levels between rows and columns | Levels last |
|---|---|---|---|
| 15.9, 17.0, 22.2 | 19.4, 17.2, 18.9 | 14.0, 12.8, 15.0 | 12.7, 12.6, 13.4 |

## Wrong guesses

- A C or Fortran kernel gave its terms as a count, which cannot tell `u` from `v` on a square tile. Fortran now passes the shape, and C can. Our first rule matched only the split axes, and refused a launch with two orders
  of axes on tiles of 2 x 4 cells. An exact match of the shape now comes first.
- `job.swap` exchanged interiors, and left each field its old ghost cells.
- A sum counted the face on a periodic seam twice, as NumPy would over the fetched array. For a conserved quantity that is wrong.
- The last face of the outermost ghost cell could lie in a tile that was left out, and so be missing from an export. Tiles are now kept one cell further.
