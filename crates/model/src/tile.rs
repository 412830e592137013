//! One partition's piece of a global array, and the strips of it that are halos.

use std::ops::Range;

use crate::{Buffer, Grid, PartitionId, Side};

type PerAxis<T> = [T; Grid::AXES_MAX];

/// Some cells of a grid, by their global indices.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rectangle {
    /// The index of the first cell.
    pub origin: PerAxis<usize>,
    /// The number of cells.
    pub extent: PerAxis<usize>,
}

/// The geometry of one partition's piece of a tiled field.
///
/// The piece is stored row-major with a margin of `width` cells around each of the grid's axes, so
/// that a kernel sees its halos in place. The array's further axes are not split, and form a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    /// How many axes are split.
    pub axes: usize,
    /// The global index of the first interior cell.
    pub origin: PerAxis<usize>,
    /// The number of interior cells.
    pub extent: PerAxis<usize>,
    /// The depth of the margin.
    pub width: usize,
    /// The size of one cell.
    pub cell_bytes: usize,
}

impl Tile {
    /// The piece of an array of `shape` that `partition` holds. Axes are split as evenly as can be.
    pub fn new(grid: &Grid, shape: &[u64], item_bytes: usize, partition: PartitionId) -> Self {
        let (axes, coordinates) = (grid.tiles.len(), grid.coordinates(partition));
        let (mut origin, mut extent) = (PerAxis::default(), PerAxis::default());
        for axis in 0..axes {
            let start = |tile| Self::start(shape[axis], grid.tiles[axis], tile) as usize;
            origin[axis] = start(coordinates[axis]);
            extent[axis] = start(coordinates[axis] + 1) - origin[axis];
        }
        let cell_bytes = shape[axes..].iter().product::<u64>() as usize * item_bytes;
        Self { axes, origin, extent, width: grid.width as usize, cell_bytes }
    }

    /// The first cell of the nth of `tiles` along an axis of `cells`.
    pub(crate) fn start(cells: u64, tiles: u32, nth: u32) -> u64 {
        (u128::from(cells) * u128::from(nth) / u128::from(tiles)) as u64
    }

    /// The number of cells stored along `axis`, margins included.
    pub fn padded(&self, axis: usize) -> usize {
        self.extent[axis] + 2 * self.width
    }

    /// The size as stored.
    pub fn stored_bytes(&self) -> usize {
        self.padded(0) * self.row_bytes()
    }

    /// The stored size of one index of the first axis.
    pub fn row_bytes(&self) -> usize {
        (1..self.axes).map(|axis| self.padded(axis)).product::<usize>() * self.cell_bytes
    }

    /// The stored bytes that hold the rows of `band`, and `margin` more rows on each side.
    pub fn band_bytes(&self, band: &Rectangle, margin: usize) -> Range<usize> {
        let first = band.origin[0] - self.origin[0] + self.width;
        (first - margin) * self.row_bytes()..(first + band.extent[0] + margin) * self.row_bytes()
    }

    /// The size without margins, as uploaded and fetched.
    pub fn interior_bytes(&self) -> usize {
        self.extent[..self.axes].iter().product::<usize>() * self.cell_bytes
    }

    /// Appends the interior of `stored` to `out`.
    pub fn read_interior(&self, stored: &[u8], out: &mut Buffer) {
        self.rows(&self.inside(PerAxis::default()), &mut |row| out.append(&stored[row]));
    }

    /// Overwrites the interior of `stored`.
    pub fn write_interior(&self, stored: &mut [u8], interior: &[u8]) {
        self.write(&self.inside(PerAxis::default()), stored, interior);
    }

    /// Appends to `out` the strip of interior that the neighbour on `side` reads.
    pub fn read_strip(&self, grid: &Grid, side: Side, stored: &[u8], out: &mut Buffer) {
        self.rows(&self.inside(grid.offsets(side)), &mut |row| out.append(&stored[row]));
    }

    /// Overwrites the margin on `side` with a neighbour's strip, or with zeros if there is none.
    pub fn write_margin(&self, grid: &Grid, side: Side, stored: &mut [u8], strip: Option<&[u8]>) {
        let offsets = grid.offsets(side);
        let margin = self.outside(offsets);
        let is_unused = !grid.corners && offsets.iter().filter(|&&offset| offset != 0).count() > 1;
        match strip {
            Some(strip) => self.write(&margin, stored, strip),
            None if is_unused => self.rows(&margin, &mut |row| stored[row].fill(u8::MAX)),
            None => self.rows(&margin, &mut |row| stored[row].fill(0)),
        }
    }

    /// The cells that the neighbour on `side` reads.
    pub fn strip(&self, grid: &Grid, side: Side) -> Rectangle {
        let stored = self.inside(grid.offsets(side));
        Rectangle {
            origin: std::array::from_fn(|axis| self.origin[axis] + stored[axis].start - self.width),
            extent: std::array::from_fn(|axis| stored[axis].len()),
        }
    }

    /// The geometry of a copy of `cells`, stored with the same margins.
    pub fn narrowed(&self, cells: &Rectangle) -> Self {
        Self { origin: cells.origin, extent: cells.extent, ..*self }
    }

    /// Cuts the interior into up to four spans on each axis: the strips at both ends, and two
    /// between them that meet at an odd index, so that a kernel that counts cells from its tile's
    /// corner gives other results in parts.
    pub(crate) fn parts(&self) -> Vec<Rectangle> {
        let mut parts = vec![Rectangle { origin: self.origin, extent: self.extent }];
        for axis in 0..self.axes {
            let (cells, depth) = (self.extent[axis], self.width.max(1));
            let mut cuts = vec![0, depth, (cells / 3) | 1, cells - depth, cells];
            cuts.sort_unstable();
            cuts.dedup();
            let slice = |part: &Rectangle, span: &[usize]| {
                let mut part = part.clone();
                (part.origin[axis], part.extent[axis]) =
                    (self.origin[axis] + span[0], span[1] - span[0]);
                part
            };
            parts = parts.iter().flat_map(|p| cuts.windows(2).map(|span| slice(p, span))).collect();
        }
        parts
    }

    /// Visits the runs of stored bytes that hold `cells` and `margin` more cells on every side.
    pub(crate) fn visit_rows(
        &self,
        cells: &Rectangle,
        margin: usize,
        mut visit: impl FnMut(Range<usize>),
    ) {
        let region = std::array::from_fn(|axis| {
            let start = cells.origin[axis] - self.origin[axis] + self.width;
            start - margin..start + cells.extent[axis] + margin
        });
        self.rows(&region, &mut visit);
    }

    /// Where a run of interior cells, which lies within one row, is among the stored cells.
    pub(crate) fn with_margins(&self, cells: &Range<usize>) -> Range<usize> {
        let (mut rest, mut start, mut stride) = (cells.start, 0, 1);
        for axis in (0..self.axes).rev() {
            start += (rest % self.extent[axis] + self.width) * stride;
            (rest, stride) = (rest / self.extent[axis], stride * self.padded(axis));
        }
        start..start + cells.len()
    }

    fn inside(&self, offsets: PerAxis<i8>) -> PerAxis<Range<usize>> {
        std::array::from_fn(|axis| match (offsets[axis], self.width, self.extent[axis]) {
            (-1, width, _) => width..2 * width,
            (1, width, extent) => extent..extent + width,
            (_, width, extent) => width..width + extent,
        })
    }

    fn outside(&self, offsets: PerAxis<i8>) -> PerAxis<Range<usize>> {
        std::array::from_fn(|axis| match (offsets[axis], self.width, self.extent[axis]) {
            (-1, width, _) => 0..width,
            (1, width, extent) => width + extent..2 * width + extent,
            (_, width, extent) => width..width + extent,
        })
    }

    fn write(&self, region: &PerAxis<Range<usize>>, stored: &mut [u8], mut source: &[u8]) {
        self.rows(region, &mut |row| {
            let (head, tail) = source.split_at(row.len());
            stored[row].copy_from_slice(head);
            source = tail;
        });
    }

    /// Visits the contiguous runs of bytes that make up `region`, in order.
    fn rows(&self, region: &PerAxis<Range<usize>>, visit: &mut impl FnMut(Range<usize>)) {
        self.rows_from(0, 0, region, visit);
    }

    fn rows_from(
        &self,
        axis: usize,
        outer: usize,
        region: &PerAxis<Range<usize>>,
        visit: &mut impl FnMut(Range<usize>),
    ) {
        let (base, Range { start, end }) = (outer * self.padded(axis), region[axis].clone());
        if axis + 1 == self.axes {
            return visit((base + start) * self.cell_bytes..(base + end) * self.cell_bytes);
        }
        for cell in start..end {
            self.rows_from(axis + 1, base + cell, region, visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_a_tile_once_and_can_be_copied_out() {
        for (shape, width) in [(&[23][..], 3), (&[2, 9], 1), (&[9, 10, 11], 2), (&[5, 4], 0)] {
            let grid = Grid { width, ..Grid::new(&vec![2; shape.len()]) };
            let tile = Tile::new(&grid, shape, 2, PartitionId(grid.count() as u32 - 1));
            let stored: Vec<u8> = (0..tile.stored_bytes()).map(|at| (at % 251 + 1) as u8).collect();
            let (mut rebuilt, mut bytes) = (vec![0; stored.len()], 0);
            for cells in tile.parts() {
                let mut copy = Buffer::default();
                tile.visit_rows(&cells, tile.width, |row| copy.append(&stored[row]));
                assert_eq!(copy.len(), tile.narrowed(&cells).stored_bytes());
                let mut rows = Vec::new();
                tile.narrowed(&cells).visit_rows(&cells, 0, |row| rows.push(&copy[row]));
                let mut rows = rows.into_iter();
                tile.visit_rows(&cells, 0, |row| {
                    rebuilt[row].copy_from_slice(rows.next().unwrap())
                });
                bytes += tile.narrowed(&cells).interior_bytes();
            }
            let [mut original, mut copied] = [Buffer::default(), Buffer::default()];
            tile.read_interior(&stored, &mut original);
            tile.read_interior(&rebuilt, &mut copied);
            assert_eq!((copied, bytes), (original, tile.interior_bytes()), "{shape:?}");
        }
    }
}
