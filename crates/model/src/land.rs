//! Masks by cell.
//!
//! A tile that is all land is left out of the job, and so it reads as zeros, contributes to no
//! reduction, and cannot be fetched. The land cells of the other tiles behave in the same three
//! ways, so that no answer depends on where the tiles' edges fall.

use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FieldId, Grid, PartitionId, Schema, Tile};

/// The land cells of a grid. Its size is in proportion to the length of the coast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Land {
    shape: Vec<u64>,
    /// Row-major indices of cells, in ascending order and without overlap.
    runs: Arc<[Range<u64>]>,
}

impl Land {
    /// Takes whether each cell of a grid of `shape` is land, in row-major order.
    pub fn new(shape: &[u64], is_land: impl IntoIterator<Item = bool>) -> Self {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (cell, _) in (0..).zip(is_land).filter(|&(_, is_land)| is_land) {
            match runs.last_mut() {
                Some(run) if run.end == cell => run.end += 1,
                _ => runs.push(cell..cell + 1),
            }
        }
        Self { shape: shape.to_vec(), runs: runs.into() }
    }

    /// The number of cells on each axis. Every field on the grid has as many.
    pub fn shape(&self) -> &[u64] {
        &self.shape
    }

    /// Whether [`Self::new`] could have made it. One that was decoded may be anything.
    pub(crate) fn is_sound(&self) -> bool {
        let cells = self.shape.iter().try_fold(1_u64, |cells, &len| cells.checked_mul(len));
        let bounds = self.runs.iter().flat_map(|run| [run.start, run.end]);
        cells.is_some_and(|cells| cells < 1 << 62 && bounds.chain([cells]).is_sorted())
    }

    /// The land in `tile` and within `reach` cells of it, as row-major indices into that box.
    pub(crate) fn around(&self, grid: &Grid, tile: &Tile, reach: usize) -> Vec<Range<usize>> {
        let last = tile.axes - 1;
        let len = |axis: usize| tile.extent[axis] + 2 * reach;
        let global = |axis: usize, local: usize| {
            let at = (tile.origin[axis] + local) as i64 - reach as i64;
            let wrapped = at.rem_euclid(self.shape[axis] as i64);
            (wrapped == at || grid.periodic[axis]).then_some(wrapped as u64)
        };
        let row_start = |mut row: usize| {
            let (mut start, mut stride) = (0, self.shape[last]);
            for axis in (0..last).rev() {
                start += global(axis, row % len(axis))? * stride;
                (row, stride) = (row / len(axis), stride * self.shape[axis]);
            }
            Some(start)
        };
        let mut found = Vec::new();
        for row in 0..(0..last).map(len).product() {
            let Some(start) = row_start(row) else { continue };
            // Each margin may wrap around, so it is looked up apart from the interior.
            for part in [0..reach, reach..len(last) - reach, len(last) - reach..len(last)] {
                let Some(first) = global(last, part.start).filter(|_| !part.is_empty()) else {
                    continue;
                };
                let cells = start + first..start + first + part.len() as u64;
                let local = |cell: u64| {
                    let offset = cell.clamp(cells.start, cells.end) - cells.start;
                    row * len(last) + part.start + offset as usize
                };
                let runs = &self.runs[self.runs.partition_point(|run| run.end <= cells.start)..];
                let runs = runs.iter().take_while(|run| run.start < cells.end);
                found.extend(runs.map(|run| local(run.start)..local(run.end)));
            }
        }
        found
    }
}

/// The land in one task's tile, which its reductions must leave out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coast {
    /// The number of cells on each axis of the tile.
    pub extent: Vec<usize>,
    /// Row-major indices of the tile's cells, in ascending order.
    pub land: Vec<Range<usize>>,
    /// Whether one of the task's fields is zero on all of that land. If none is, the kernel cannot
    /// have left land out of a subtotal.
    pub is_visible: bool,
}

impl Coast {
    /// What is wrong with a subtotal unless the land [is visible](Self::is_visible).
    pub const SUBTOTAL_ADVICE: &str = "it reduced its tile to a subtotal that includes land, so \
        the answer would depend on the tiling; contribute an array with one term for each cell, \
        from which Stencil leaves land out, or pass the mask as a field and apply it";

    /// The number of cells in the tile.
    pub fn cells(&self) -> usize {
        self.extent.iter().product()
    }

    /// Which of so many `terms` belong to sea cells. There must be equally many for each cell.
    pub fn at_sea(&self, terms: usize) -> impl Iterator<Item = Range<usize>> {
        let per_cell = terms / self.cells();
        let starts = [0].into_iter().chain(self.land.iter().map(|run| run.end));
        let ends = self.land.iter().map(|run| run.start).chain([self.cells()]);
        starts.zip(ends).map(move |(start, end)| start * per_cell..end * per_cell)
    }
}

/// The land cells in one partition's piece of a field, margins included. A task that reads the
/// field's halos must find them zero.
pub struct StoredLand {
    /// Byte offsets into the stored piece.
    runs: Vec<Range<usize>>,
}

impl StoredLand {
    /// Finds them, at the cost of a few searches of the mask for each row.
    pub fn new(schema: &Schema, field: FieldId, partition: PartitionId) -> Self {
        let runs = schema.tile(field, partition).map(|tile| {
            let cells = schema.land(field, &tile, tile.width).into_iter();
            cells.map(|run| run.start * tile.cell_bytes..run.end * tile.cell_bytes).collect()
        });
        Self { runs: runs.unwrap_or_default() }
    }

    /// Whether the piece is all sea.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Makes the land zero within `rows`, which are bytes of `stored`. Each run of bytes that is
    /// not zero yet is first given to `keep`, with its offset.
    pub fn hide(
        &self,
        stored: &mut [u8],
        rows: impl RangeBounds<usize>,
        mut keep: impl FnMut(usize, &[u8]),
    ) {
        for run in self.runs.iter().filter(|run| rows.contains(&run.start)) {
            let bytes = &mut stored[run.clone()];
            if !all_zero(bytes) {
                keep(run.start, bytes);
                bytes.fill(0);
            }
        }
    }
}

/// Whether `cells` of `bytes` are all zero.
pub(crate) fn is_zero(bytes: &[u8], cells: &[Range<usize>], cell_bytes: usize) -> bool {
    cells.iter().all(|run| all_zero(&bytes[run.start * cell_bytes..run.end * cell_bytes]))
}

/// A comparison of slices uses the processor's widest instructions, and stops at a difference.
fn all_zero(bytes: &[u8]) -> bool {
    static ZEROS: [u8; 4096] = [0; _];
    bytes.chunks(ZEROS.len()).all(|chunk| *chunk == ZEROS[..chunk.len()])
}

/// Sets `cells` of `bytes` to zero.
pub(crate) fn set_zero(bytes: &mut [u8], cells: &[Range<usize>], cell_bytes: usize) {
    cells.iter().for_each(|run| bytes[run.start * cell_bytes..run.end * cell_bytes].fill(0));
}
