//! One partition's piece of a global array, and the strips of it that are halos.

use std::ops::Range;

use crate::land::{Runs, difference, intersection};
use crate::rows::Rows;
use crate::{Buffer, Grid, Land, Side};

pub(crate) type PerAxis<T> = [T; Grid::AXES_MAX];

/// A box in a tile, as a range on each of the grid's axes. Indices count from the start of the margin.
pub(crate) type Region = PerAxis<Range<usize>>;

/// Fills margins that hold no data. In floats it makes NaN, so that a kernel which reads them shows it.
pub(crate) const BLANK: u8 = u8::MAX;

/// Some cells of a grid, by their global indices.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rectangle {
    /// The index of the first cell.
    pub origin: PerAxis<usize>,
    /// The number of cells. It is zero past the grid's last axis.
    pub extent: PerAxis<usize>,
}

impl Rectangle {
    /// The cells that the neighbour on `side` reads, in a field with the grid's deepest halos.
    pub fn strip(mut self, grid: &Grid, side: Side) -> Self {
        for (axis, offset) in grid.offsets(side).into_iter().enumerate().filter(|it| it.1 != 0) {
            let cells = std::mem::replace(&mut self.extent[axis], grid.width as usize);
            self.origin[axis] += if offset > 0 { cells - self.extent[axis] } else { 0 };
        }
        self
    }
}

/// The geometry of one partition's piece of a [`Tiled`](crate::Tiled) field.
///
/// The piece is one contiguous row-major array. It has a margin of `width` cells around each of the
/// grid's axes, so that a kernel sees its halos in place. On a grid of two axes its stored shape is
/// `[repeats[0], padded(0), repeats[1], padded(1), cell_bytes]`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tile {
    /// How many axes the grid has. The arrays below have an entry for each.
    pub axes: usize,
    /// The global index of the first interior cell.
    pub origin: PerAxis<usize>,
    /// The number of interior cells, or of faces on a staggered axis.
    pub extent: PerAxis<usize>,
    /// The depth of the margin.
    pub width: usize,
    /// The product of the lengths of the unsplit axes that come just before each axis.
    pub repeats: PerAxis<usize>,
    /// The size of one item, times the lengths of the unsplit axes that come last.
    pub cell_bytes: usize,
    /// Whether the axis counts [faces](crate::Axis::Faces).
    pub is_staggered: PerAxis<bool>,
    /// Whether the margins before and after the interior hold ghost cells. Those belong to this
    /// tile, as its interior does, and together they are its *state*.
    pub has_ghosts: PerAxis<[bool; 2]>,
}

impl Tile {
    /// The first cell of the nth of `tiles` along an axis of `cells`.
    pub fn start(cells: u64, tiles: u32, nth: u32) -> u64 {
        let slowly = || (u128::from(cells) * u128::from(nth) / u128::from(tiles)) as u64;
        cells.checked_mul(nth.into()).map_or_else(slowly, |product| product / u64::from(tiles))
    }

    /// The grid's cells that it covers.
    pub fn cells(&self) -> Rectangle {
        let extent = std::array::from_fn(|axis| self.extent[axis] - self.shared_faces(axis));
        Rectangle { origin: self.origin, extent }
    }

    /// The number of cells stored along `axis`, margins included.
    pub fn padded(&self, axis: usize) -> usize {
        self.extent[axis] + 2 * self.width
    }

    /// The size as stored.
    pub fn stored_bytes(&self) -> usize {
        self.repeats[0] * self.padded(0) * self.row_bytes()
    }

    /// The size without margins, as uploaded and fetched.
    pub fn interior_bytes(&self) -> usize {
        self.bytes_in(&self.around(&self.cells(), 0))
    }

    /// The stored size of one index of the grid's first axis.
    pub fn row_bytes(&self) -> usize {
        let items = (1..self.axes).map(|axis| self.repeats[axis] * self.padded(axis));
        items.product::<usize>() * self.cell_bytes
    }

    /// The stored bytes that hold the rows of `band` and the margins around them, in an array whose
    /// first axis is the grid's.
    pub fn band_bytes(&self, band: &Rectangle) -> Range<usize> {
        let [rows, ..] = self.around(band, self.width);
        rows.start * self.row_bytes()..rows.end * self.row_bytes()
    }

    /// Appends the interior of `stored` to `out`.
    pub fn read_interior(&self, stored: &[u8], out: &mut Buffer) {
        self.read(&self.around(&self.cells(), 0), stored, out);
    }

    /// Overwrites the interior of `stored`, leaving out its first `skipped` bytes and any beyond `source`.
    pub fn write_interior_from(&self, mut skipped: usize, stored: &mut [u8], mut source: &[u8]) {
        self.visit(&self.around(&self.cells(), 0), |run| {
            let start = skipped.min(run.len());
            let (bytes, rest) = source.split_at(source.len().min(run.len() - start));
            stored[run.start + start..][..bytes.len()].copy_from_slice(bytes);
            (skipped, source) = (skipped - start, rest);
        });
    }

    /// Appends to `out` the strip of state that the neighbour on `side` reads. It has its own copy
    /// of a face that the two share.
    pub fn read_strip(&self, grid: &Grid, side: Side, stored: &[u8], out: &mut Buffer) {
        let strip = self.towards(grid.offsets(side), |axis| {
            let shared = self.shared_faces(axis);
            [self.width + shared, self.extent[axis] - shared]
        });
        self.read(&strip, stored, out);
    }

    /// Appends to `out` these `points`, which are row-major indices into the interior. Each comes
    /// with all of each unsplit axis. An index beyond the interior wraps around.
    pub(crate) fn gather(&self, points: &[u32], stored: &[u8], out: &mut Buffer) {
        // A point's items lie in runs of `cell_bytes`, at these distances from its first.
        let (mut runs, mut strides, mut stride) = (vec![0], PerAxis::default(), self.cell_bytes);
        for axis in (0..self.axes).rev() {
            (strides[axis], stride) = (stride, stride * self.padded(axis));
            let repeat = |nth| runs.iter().map(move |run| nth * stride + run);
            runs = (0..self.repeats[axis]).flat_map(repeat).collect();
            stride *= self.repeats[axis];
        }
        let bytes = self.cell_bytes;
        let targets = out.grow_for_overwrite(points.len() * runs.len() * bytes);
        let mut targets = targets.chunks_exact_mut(bytes.max(1));
        for &point in points {
            let (mut rest, mut first) = (point as usize, 0);
            for axis in (0..self.axes).rev() {
                first += (rest % self.extent[axis] + self.width) * strides[axis];
                rest /= self.extent[axis];
            }
            for (run, target) in runs.iter().zip(&mut targets) {
                target.copy_from_slice(&stored[first + run..][..bytes]);
            }
        }
    }

    /// Overwrites the margin on `side` with a neighbour's strip, or with zeros if there is none.
    /// Ghost cells are left alone.
    pub fn write_margin(&self, grid: &Grid, side: Side, stored: &mut [u8], strip: Option<&[u8]>) {
        let offsets = grid.offsets(side);
        let moves = || offsets.into_iter().enumerate().filter(|it| it.1 != 0);
        let margin = self.towards(offsets, |axis| [0, self.width + self.extent[axis]]);
        if let Some(strip) = strip {
            self.write(&margin, stored, strip);
        } else if !moves().any(|(axis, to)| self.has_ghosts[axis][usize::from(to > 0)]) {
            let filler = if !grid.corners && moves().count() > 1 { BLANK } else { 0 };
            self.visit_rows(&margin, |rows| rows.fill(stored, filler));
        }
    }

    /// Sets every bit that is not state, for a task that is shown margins without an exchange.
    pub fn blank_margins(&self, stored: &mut [u8]) {
        let (state, mut margin) =
            (self.state(&self.cells()), self.around(&self.cells(), self.width));
        for axis in 0..self.axes {
            for span in [0..state[axis].start, state[axis].end..self.padded(axis)] {
                margin[axis] = span;
                self.visit_rows(&margin, |rows| rows.fill(stored, BLANK));
            }
            margin[axis] = state[axis].clone();
        }
    }

    /// Visits the runs of bytes that are not state.
    pub fn visit_margins(&self, mut visit: impl FnMut(Range<usize>)) {
        let mut done = 0;
        let state = self.state(&self.cells());
        self.visit(&state, |run| visit(std::mem::replace(&mut done, run.end)..run.start));
        visit(done..self.stored_bytes());
    }

    /// Cuts the interior into up to four spans on each axis: the strips at both ends, and two
    /// between them that meet at an odd index, so that a kernel that counts cells from its tile's
    /// corner gives other results in parts.
    pub(crate) fn parts(&self) -> Vec<Rectangle> {
        let mut parts = vec![self.cells()];
        for axis in 0..self.axes {
            let (cells, depth) = (parts[0].extent[axis], self.width.max(1));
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

    /// A few ways to cut the interior in two, near the middle of each axis.
    pub(crate) fn halves(&self) -> impl Iterator<Item = Vec<Rectangle>> {
        (0..self.axes).flat_map(move |axis| {
            (1..=self.cells().extent[axis] / 2).rev().take(3).map(move |cut| {
                let mut parts = vec![self.cells(); 2];
                parts[0].extent[axis] = cut;
                parts[1].origin[axis] += cut;
                parts[1].extent[axis] -= cut;
                parts
            })
        })
    }

    /// The region that holds `cells`, with their faces, and `margin` more cells on every side.
    pub(crate) fn around(&self, cells: &Rectangle, margin: usize) -> Region {
        std::array::from_fn(|axis| {
            let start = cells.origin[axis] - self.origin[axis] + self.width;
            start - margin..start + cells.extent[axis] + self.shared_faces(axis) + margin
        })
    }

    /// The region that holds `cells`, with their faces and the ghost cells that adjoin them.
    pub(crate) fn state(&self, cells: &Rectangle) -> Region {
        let mut region = self.around(cells, 0);
        for (axis, span) in region.iter_mut().enumerate() {
            *span = self.with_ghosts(axis, span.clone());
        }
        region
    }

    /// Extends a `span` of the interior over the ghost cells that adjoin it on `axis`.
    fn with_ghosts(&self, axis: usize, mut span: Range<usize>) -> Range<usize> {
        let [before, after] = self.has_ghosts[axis];
        if before && span.start == self.width {
            span.start = 0;
        }
        if after && span.end == self.width + self.extent[axis] {
            span.end += self.width;
        }
        span
    }

    /// The part of `mask` that lies in the interior or within `reach` of it, as indices into that
    /// box. A face is land only if the cells on both sides are.
    pub(crate) fn land(&self, grid: &Grid, mask: &Option<Land>, reach: usize) -> Runs {
        let Some(mask) = mask else { return Runs::new() };
        // Each bit of `before` asks for the cells before the faces of one axis, and not those after.
        let shifted = |before: usize| {
            let spans: PerAxis<_> = std::array::from_fn(|axis| {
                let start = self.origin[axis] as i64 - (reach + (before >> axis & 1)) as i64;
                start..start + (self.extent[axis] + 2 * reach) as i64
            });
            mask.within(&spans[..self.axes], &grid.periodic)
        };
        let faces: usize = (0..self.axes).map(|axis| self.shared_faces(axis) << axis).sum();
        let others = (1..=faces).filter(|before| before & !faces == 0).map(shifted);
        others.fold(shifted(0), |land, other| intersection(&land, &other))
    }

    /// The land in the interior, as bytes of what [`Self::read_interior`] gives.
    pub fn land_bytes(&self, grid: &Grid) -> Vec<Range<usize>> {
        Self { width: 0, ..*self }.bytes_of(&self.land(grid, &grid.land, 0), 0)
    }

    /// The stored bytes within `reach` of the interior that are sea, and were land in `then`.
    pub fn opened_bytes(&self, grid: &Grid, then: &Option<Land>, reach: usize) -> Runs {
        let [then, now] = [then, &grid.land].map(|mask| self.land(grid, mask, reach));
        self.bytes_of(&difference(&then, &now), reach)
    }

    /// The stored bytes of `cells`, which index the box of the interior and `reach` cells around it.
    /// They are not in order.
    pub(crate) fn bytes_of(&self, cells: &[Range<usize>], reach: usize) -> Vec<Range<usize>> {
        let mut bytes = Vec::new();
        for run in cells {
            let (mut region, mut rest, mut count) = (Region::default(), run.start, run.len());
            for axis in (0..self.axes).rev() {
                let len = self.extent[axis] + 2 * reach;
                let start = rest % len + self.width - reach;
                (region[axis], rest, count) = (start..start + count, rest / len, 1);
            }
            self.visit(&region, |run| bytes.push(run));
        }
        bytes
    }

    /// Appends `region` of `stored` to `out`, in row-major order and with all of each unsplit axis.
    pub(crate) fn read(&self, region: &Region, stored: &[u8], out: &mut Buffer) {
        let mut rest = out.grow_for_overwrite(self.bytes_in(region));
        self.visit_rows(region, |rows| {
            rows.pack(stored, rest.split_off_mut(..rows.bytes()).expect("it has room"));
        });
    }

    /// Overwrites `region` of `stored` with what [`Self::read`] gave for one of the same size.
    pub(crate) fn write(&self, region: &Region, stored: &mut [u8], mut source: &[u8]) {
        self.visit_rows(region, |rows| {
            rows.unpack(
                source.split_off(..rows.bytes()).expect("it has the region's size"),
                stored,
            );
        });
    }

    /// Visits the contiguous runs of bytes that make up `region`, in order.
    pub(crate) fn visit(&self, region: &Region, mut visit: impl FnMut(Range<usize>)) {
        self.visit_rows(region, |rows| rows.runs().for_each(&mut visit));
    }

    /// Visits those runs in evenly spaced groups.
    fn visit_rows(&self, region: &Region, mut visit: impl FnMut(Rows)) {
        match self.axes {
            1 => visit(self.rows(0..1, region)),
            _ => self.visit_from(0, 0..1, region, &mut visit),
        }
    }

    /// `outer` holds row-major indices over the stored axes before `axis` and its repeats.
    fn visit_from(
        &self,
        axis: usize,
        outer: Range<usize>,
        region: &Region,
        visit: &mut impl FnMut(Rows),
    ) {
        let (Range { start, end }, len) = (region[axis].clone(), self.padded(axis));
        let lines = outer.start * self.repeats[axis]..outer.end * self.repeats[axis];
        let spans = lines.map(|line| line * len + start..line * len + end);
        match axis + 2 == self.axes {
            true => spans.for_each(|span| visit(self.rows(span, region))),
            false => spans.for_each(|span| self.visit_from(axis + 1, span, region, visit)),
        }
    }

    /// The runs of `region` along the last axis, with `outer` as for [`Self::visit_from`].
    #[inline]
    fn rows(&self, outer: Range<usize>, region: &Region) -> Rows {
        let (axis, bytes) = (self.axes - 1, self.cell_bytes);
        let (stride, repeats) = (self.padded(axis) * bytes, self.repeats[axis]);
        let start = outer.start * repeats * stride + region[axis].start * bytes;
        Rows { start, len: region[axis].len() * bytes, stride, count: outer.len() * repeats }
    }

    fn bytes_in(&self, region: &Region) -> usize {
        let items = (0..self.axes).map(|axis| self.repeats[axis] * region[axis].len());
        items.product::<usize>() * self.cell_bytes
    }

    /// The state, except on the axes where a neighbour has these `offsets`. There it is `width` cells
    /// from one of the two `starts`: the first for a neighbour before the tile, and the second for one after.
    #[inline]
    fn towards(&self, offsets: PerAxis<i8>, starts: impl Fn(usize) -> [usize; 2]) -> Region {
        let mut region = Region::default();
        for (axis, span) in region.iter_mut().enumerate().take(self.axes) {
            let start = starts(axis)[usize::from(offsets[axis] > 0)];
            *span = match offsets[axis] {
                0 => self.with_ghosts(axis, self.width..self.width + self.extent[axis]),
                _ => start..start + self.width,
            };
        }
        region
    }

    fn shared_faces(&self, axis: usize) -> usize {
        self.is_staggered[axis].into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Axis::{Cells, Faces, Whole};
    use crate::{Dtype, PartitionId, Tiled, TopologyId};

    #[test]
    fn parts_cover_a_tile_once_and_can_be_copied_out() {
        for (shape, axes, width) in [
            (&[23][..], &[Cells][..], 3),
            (&[2, 9], &[Cells; 2], 1),
            (&[9, 10, 11], &[Cells; 3], 2),
            (&[5, 4], &[Cells; 2], 0),
            (&[3, 9, 2, 10, 2], &[Whole, Cells, Whole, Cells, Whole], 2),
            (&[2, 10, 12], &[Whole, Faces, Cells], 2),
        ] {
            let split = axes.iter().filter(|&&axis| axis != Whole).count();
            let grid = Grid { width, ..Grid::new(&vec![2; split]) };
            let plain = Tiled::new(Dtype::U32, (TopologyId(0), &grid), shape);
            let tiled = Tiled { axes: axes.to_vec(), has_ghosts: true, ..plain };
            let last = PartitionId(grid.count() as u32 - 1);
            let tile = tiled.tile(&grid, &tiled.cells_of(&grid, last));
            let stored: Vec<u8> = (0..tile.stored_bytes()).map(|at| (at % 251 + 1) as u8).collect();
            let (mut rebuilt, mut cell_count) = (vec![BLANK; stored.len()], 0);
            let count = |cells: &Rectangle| cells.extent[..split].iter().product::<usize>();
            for cells in tile.parts() {
                let (part, mut copy, mut state) =
                    (tiled.tile(&grid, &cells), Buffer::default(), Buffer::default());
                tile.read(&tile.around(&cells, tile.width), &stored, &mut copy);
                assert_eq!(copy.len(), part.stored_bytes());
                part.read(&part.state(&cells), &copy, &mut state);
                tile.write(&tile.state(&cells), &mut rebuilt, &state);
                cell_count += count(&cells);
            }
            let mut original = stored;
            tile.blank_margins(&mut original);
            assert_eq!((rebuilt, cell_count), (original, count(&tile.cells())), "{shape:?}");
        }
    }
}
