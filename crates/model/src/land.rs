//! Masks by cell.
//!
//! A tile that is all land is left out of the job, and so it reads as zeros, contributes to no
//! reduction, and cannot be fetched. The land cells of the other tiles behave in the same three
//! ways, so that no answer depends on where the tiles' edges fall.

use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fold::Image;
use crate::tile::PerAxis;
use crate::{FieldId, Grid, PartitionId, Schema, Tile, Tiled};

/// Row-major indices into a box, in ascending order and without overlap. None spans two rows.
pub(crate) type Runs = Vec<Range<usize>>;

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

    /// The land in `tile` and within `reach` cells of it, as indices into that box. A face is land
    /// only if the cells on both sides are.
    pub(crate) fn around(&self, grid: &Grid, tile: &Tile, reach: usize) -> Runs {
        let mut shifts = vec![PerAxis::default()];
        for axis in (0..tile.axes).filter(|&axis| tile.is_staggered[axis]) {
            let earlier = shifts.len();
            shifts.extend_from_within(..);
            shifts[earlier..].iter_mut().for_each(|shift| shift[axis] = 1);
        }
        let each = shifts.into_iter().map(|shift| self.shifted(grid, tile, reach, shift));
        each.reduce(|a, b| intersection(&a, &b)).unwrap_or_default()
    }

    /// The land cells in the same box, after it has been moved back by `shift`. Beyond a closed
    /// edge there is land wherever the nearest cell is land.
    fn shifted(&self, grid: &Grid, tile: &Tile, reach: usize, shift: PerAxis<usize>) -> Runs {
        let last = tile.axes - 1;
        let len = |axis: usize| tile.extent[axis] + 2 * reach;
        let global = |axis: usize, local: usize| {
            let at = (tile.origin[axis] + local) as i64 - (reach + shift[axis]) as i64;
            let cells = self.shape[axis] as i64;
            (if grid.periodic[axis] { at.rem_euclid(cells) } else { at.clamp(0, cells - 1) }) as u64
        };
        let row_start = |mut row: usize| {
            let (mut start, mut stride) = (0, self.shape[last]);
            for axis in (0..last).rev() {
                start += global(axis, row % len(axis)) * stride;
                (row, stride) = (row / len(axis), stride * self.shape[axis]);
            }
            start
        };
        // The columns are looked up in spans that neither wrap around nor repeat.
        let columns: Vec<_> = (0..len(last)).map(|local| (local, global(last, local))).collect();
        let spans: Vec<_> = columns.chunk_by(|a, b| a.1 + 1 == b.1).collect();
        let mut found = Vec::new();
        for row in 0..(0..last).map(len).product() {
            for span in &spans {
                let (first, start) = (row * len(last) + span[0].0, row_start(row) + span[0].1);
                let end = start + span.len() as u64;
                let local = |cell: u64| first + (cell.clamp(start, end) - start) as usize;
                let runs = &self.runs[self.runs.partition_point(|run| run.end <= start)..];
                let runs = runs.iter().take_while(|run| run.start < end);
                found.extend(runs.map(|run| local(run.start)..local(run.end)));
            }
        }
        found
    }
}

/// The indices that are in both lists.
pub(crate) fn intersection(first: &[Range<usize>], second: &[Range<usize>]) -> Runs {
    let within = |run: &Range<usize>| {
        let Range { start, end } = *run;
        let others = &second[second.partition_point(|other| other.end <= start)..];
        let others = others.iter().take_while(move |other| other.start < end);
        others.map(move |other| other.start.max(start)..other.end.min(end))
    };
    first.iter().flat_map(within).filter(|run| !run.is_empty()).collect()
}

/// The items that belong to `cells`, in a row-major array of `shape`. The cells are indices into the
/// box that its `split` axes make.
pub(crate) fn items_of<'a>(
    cells: &'a [Range<usize>],
    shape: &'a [usize],
    split: &'a [usize],
) -> impl Iterator<Item = Range<usize>> {
    let last = split[split.len() - 1];
    let (len, per_cell) = (shape[last], shape[last + 1..].iter().product::<usize>());
    let rows = if cells.is_empty() { 0 } else { shape[..last].iter().product() };
    (0..rows).flat_map(move |row| {
        let (mut rest, mut first, mut stride) = (row, 0, len);
        for axis in (0..last).rev() {
            if split.contains(&axis) {
                (first, stride) = (first + rest % shape[axis] * stride, stride * shape[axis]);
            }
            rest /= shape[axis];
        }
        let item = move |cell: usize| (row * len + cell - first) * per_cell;
        let runs = &cells[cells.partition_point(|run| run.start < first)..];
        let runs = runs.iter().take_while(move |run| run.start < first + len);
        runs.map(move |run| item(run.start)..item(run.end))
    })
}

impl Tiled {
    /// The land in the interior of `tile`, as bytes of its piece.
    pub fn land_bytes(&self, grid: &Grid, tile: &Tile) -> Vec<Range<usize>> {
        let cells = grid.land.as_ref().map(|land| land.around(grid, tile, 0));
        self.bytes_of(&cells.unwrap_or_default(), tile, 0)
    }

    /// The bytes of `cells`, in an array that holds `tile` with a margin of `reach` cells.
    pub(crate) fn bytes_of(&self, cells: &[Range<usize>], tile: &Tile, reach: usize) -> Runs {
        let split: Vec<_> = self.split().collect();
        let lengths = self.spans(tile).map(|span| span.len());
        let mut shape: Vec<_> = lengths.chain([self.dtype.bytes()]).collect();
        split.iter().for_each(|&axis| shape[axis] += 2 * reach);
        items_of(cells, &shape, &split).collect()
    }
}

/// Whether every cell of `tile` is land that a job may leave out.
pub(crate) fn may_be_left_out(grid: &Grid, tile: &Tile) -> bool {
    grid.inland.as_ref().or(grid.land.as_ref()).is_some_and(|land| {
        let cells: usize = land.around(grid, tile, 0).iter().map(|run| run.len()).sum();
        cells == tile.extent[..tile.axes].iter().product()
    })
}

/// The land cells in one partition's piece of a field, margins included. A task that reads the
/// field's halos must find them zero. Ghost cells are not among them.
pub struct StoredLand {
    /// Byte offsets into the stored piece.
    runs: Vec<Range<usize>>,
}

impl StoredLand {
    /// Finds them, at the cost of a few searches of the mask for each row.
    pub fn new(schema: &Schema, field: FieldId, partition: PartitionId) -> Self {
        let runs = schema.tiled(field).and_then(|(tiled, grid)| {
            let tile = schema.tile(field, partition)?;
            let land = if tiled.has_ghosts { &grid.inland } else { &grid.land }.as_ref()?;
            let hidden = |tile: &Tile, reach| match tiled.has_ghosts {
                // A face is hidden with the cell after it, since that cell's tile supplies it.
                true => land.shifted(grid, tile, reach, PerAxis::default()),
                false => land.around(grid, tile, reach),
            };
            let mut cells = hidden(&tile, tile.width);
            if let Some(image) = Image::new(schema, field, partition) {
                image.show_land(&mut cells, |points| hidden(points, 0));
            }
            Some(tiled.bytes_of(&cells, &tile, tile.width))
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

/// A comparison of slices uses the processor's widest instructions, and stops at a difference.
pub(crate) fn all_zero(bytes: &[u8]) -> bool {
    static ZEROS: [u8; 4096] = [0; _];
    bytes.chunks(ZEROS.len()).all(|chunk| *chunk == ZEROS[..chunk.len()])
}
