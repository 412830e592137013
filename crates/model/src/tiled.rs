//! How a global array is laid out on a grid.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Dtype, Grid, PartitionId, Rectangle, Tile, TopologyId};

/// What one axis of a tiled array is to its grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Axis {
    /// It is not split, and has no margin: levels, for example, or tracers.
    Whole,
    /// It is the grid's next axis, with an item for each cell.
    Cells,
    /// It is the grid's next axis, with an item for each face: one more than there are cells, in the
    /// array and in every tile. Two neighbours both hold the face between them, and kernels must
    /// give it the same value in both.
    Faces,
}

/// How a field looks across a fold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orientation {
    /// For rows and for columns, whether item `i` lies on the face after cell `i`, and not at its
    /// centre. It is ignored on an axis of [faces](crate::Axis::Faces).
    pub is_on_far_face: [bool; 2],
    /// Whether it is a component of a horizontal vector, and so changes sign. Its items are floats.
    pub is_vector: bool,
}

/// One global array that a grid splits into [`Tile`]s. It is zero at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiled {
    /// The type of its items.
    pub dtype: Dtype,
    /// The grid that splits it.
    pub grid: TopologyId,
    /// The global length on each axis.
    pub shape: Vec<u64>,
    /// What each of those axes is. The grid's come in the grid's order, with others anywhere.
    pub axes: Vec<Axis>,
    /// How many cells deep its halos are: at most the grid's [`width`](Grid::width).
    pub halo: u32,
    /// Whether it has ghost cells, which keep what kernels write and travel in halos like any other
    /// cell. They are the margins beyond closed edges, and all land but [`Grid::inland`].
    pub has_ghosts: bool,
    /// How it looks across the grid's [fold](Grid::fold), if there is one.
    pub orientation: Orientation,
}

impl Tiled {
    /// An array whose leading axes are those of `grid`, with the grid's halos and no ghost cells.
    pub fn new(dtype: Dtype, (id, grid): (TopologyId, &Grid), shape: &[u64]) -> Self {
        let mut axes = vec![Axis::Cells; grid.tiles.len()];
        axes.resize(shape.len(), Axis::Whole);
        let (shape, orientation) = (shape.to_vec(), Orientation::default());
        Self { dtype, grid: id, shape, axes, halo: grid.width, has_ghosts: false, orientation }
    }

    /// Which of the array's axes is each axis of the grid.
    pub fn split(&self) -> impl Iterator<Item = usize> {
        (0..self.axes.len()).filter(|&axis| self.axes[axis] != Axis::Whole)
    }

    /// The number of cells on each axis of the grid.
    pub fn cells(&self) -> impl Iterator<Item = u64> {
        let faces = |axis: usize| u64::from(self.axes[axis] == Axis::Faces);
        self.split().map(move |axis| self.shape[axis].saturating_sub(faces(axis)))
    }

    /// The cells of `partition`. Axes are split as evenly as can be.
    pub fn cells_of(&self, grid: &Grid, partition: PartitionId) -> Rectangle {
        let (coordinates, mut own) = (grid.coordinates(partition), Rectangle::default());
        for (axis, cells) in self.cells().enumerate() {
            let start = |tile| Tile::start(cells, grid.tiles[axis], tile) as usize;
            own.origin[axis] = start(coordinates[axis]);
            own.extent[axis] = start(coordinates[axis] + 1) - own.origin[axis];
        }
        own
    }

    /// How the items of `cells` are stored, in a partition or in a copy of part of one.
    pub fn tile(&self, grid: &Grid, cells: &Rectangle) -> Tile {
        let Rectangle { origin, extent } = *cells;
        let mut tile = Tile { origin, extent, width: self.halo as usize, ..Tile::default() };
        let mut unsplit_items = 1;
        for (&kind, &len) in self.axes.iter().zip(&self.shape) {
            if kind == Axis::Whole {
                unsplit_items *= len as usize;
                continue;
            }
            let axis = tile.axes;
            tile.axes += 1;
            tile.repeats[axis] = std::mem::replace(&mut unsplit_items, 1);
            tile.is_staggered[axis] = kind == Axis::Faces;
            tile.extent[axis] += usize::from(kind == Axis::Faces);
            let is_last = origin[axis] + tile.extent[axis] == len as usize;
            let is_at_end = [origin[axis] == 0, is_last && grid.fold.is_none()];
            tile.has_ghosts[axis] =
                is_at_end.map(|is_at_end| is_at_end && self.has_ghosts && !grid.periodic[axis]);
        }
        Tile { cell_bytes: unsplit_items * self.dtype.bytes(), ..tile }
    }

    /// The global indices of the interior of `tile`, on each of the array's axes.
    pub fn spans(&self, tile: &Tile) -> impl Iterator<Item = Range<usize>> {
        let mut split = tile.origin.iter().zip(&tile.extent);
        self.axes.iter().zip(&self.shape).map(move |(&kind, &len)| {
            let own = (kind != Axis::Whole).then(|| split.next()).flatten();
            own.map_or(0..len as usize, |(&origin, &extent)| origin..origin + extent)
        })
    }
}
