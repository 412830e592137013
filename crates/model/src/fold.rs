//! The north fold of a tripolar grid.
//!
//! The last row of such a grid is joined to itself, so that beyond it lies the grid again, turned by
//! half a circle. The margin of a tile on the fold therefore shows an *image*: a box of points, which
//! is as large as that margin with its corners. Tiles need not be symmetric about the poles, and
//! staggered points shift the image, so the three tiles across the fold each supply whichever of
//! its columns they hold.
//!
//! Only margins are filled. Points that lie on the fold are stored twice, and kernels compute both.

use std::ops::Range;

use crate::land::Runs;
use crate::rows::Rows;
use crate::tile::Region;
use crate::{Buffer, FieldId, Fold, Grid, PartitionId, Schema, Tile, Tiled};

/// What one tile on the fold sees of a field beyond it.
pub(crate) struct Image<'a> {
    tiled: &'a Tiled,
    grid: &'a Grid,
    reader: Tile,
    /// The points that it sees, last first. Their columns may run past the end of the grid.
    points: Tile,
    columns: usize,
}

impl<'a> Image<'a> {
    /// The image in the margin of `field` in `partition`, if that is on a fold.
    pub fn new(schema: &'a Schema, field: FieldId, partition: PartitionId) -> Option<Self> {
        let (tiled, grid) = schema.tiled(field)?;
        let fold = grid.fold.filter(|_| grid.is_on_fold(partition))?;
        let reader = tiled.tile(grid, &tiled.cells_of(grid, partition));
        let (mut points, columns) = (reader.clone(), tiled.cells().last()? as usize);
        // In half cells, item `i` lies at `2 * i + offset`. Its image in a pole at `pole` is then
        // item `pole - offset - i`. The columns' pole is taken some laps on, to stay positive.
        let rows = reader.origin[0] + reader.cells().extent[0];
        let inside = usize::from(fold == Fold::Centres);
        for (axis, pole) in [2 * rows - inside, 3 * columns + inside].into_iter().enumerate() {
            let offset = 1 + usize::from(tiled.orientation.is_on_far_face[axis]);
            let offset = if reader.is_staggered[axis] { 0 } else { offset };
            let end = reader.origin[axis] + reader.extent[axis] + reader.width;
            points.origin[axis] = pole - offset + 1 - end;
        }
        points.origin[1] %= columns;
        (points.extent[0], points.extent[1]) = (reader.width, reader.padded(1));
        Some(Self { tiled, grid, reader, points, columns })
    }

    /// Appends to `out` the part of the image that `sender` holds in `stored`.
    pub fn read(&self, sender: PartitionId, stored: &[u8], out: &mut Buffer) {
        let tile = self.tile(sender);
        self.rows(&tile).for_each(|(source, _)| tile.read(&source, stored, out));
    }

    /// Turns what [`Self::read`] gave for `sender`, and puts it in the margin of `stored`.
    pub fn write(&self, sender: PartitionId, mut strip: &[u8], stored: &mut [u8]) {
        let (cell_bytes, item_bytes) = (self.reader.cell_bytes, self.tiled.dtype.bytes());
        if cell_bytes == 0 {
            return;
        }
        for (_, target) in self.rows(&self.tile(sender)) {
            self.reader.visit(&target, |run| {
                let source = strip.split_off(..run.len()).expect("the sender cut the same rows");
                let target = &mut stored[run];
                let count = target.len() / cell_bytes;
                Rows { start: 0, len: cell_bytes, stride: cell_bytes, count }.turn(source, target);
                if self.tiled.orientation.is_vector {
                    target.chunks_mut(item_bytes).for_each(|item| item[item_bytes - 1] ^= 0x80);
                }
            });
        }
    }

    /// Corrects `land`, which indexes the reader's stored points, in the margin beyond the fold.
    /// `land_in` finds the land in a box of points.
    pub fn show_land(&self, land: &mut Runs, land_in: impl Fn(&Tile) -> Runs) {
        let end = self.reader.padded(0) * self.reader.padded(1);
        land.retain(|run| run.start < end - self.reader.width * self.reader.padded(1));
        land.extend(land_in(&self.points).iter().rev().map(|run| end - run.end..end - run.start));
    }

    fn tile(&self, partition: PartitionId) -> Tile {
        self.tiled.tile(self.grid, &self.tiled.cells_of(self.grid, partition))
    }

    /// Each piece of a row that `sender` supplies: where it is there, and where in the reader.
    fn rows(&self, sender: &Tile) -> impl Iterator<Item = (Region, Region)> {
        let Tile { origin, extent, width, .. } = self.points;
        let region = |row: usize, columns: Range<usize>| {
            let mut region = Region::default();
            (region[0], region[1]) = (row..row + 1, columns);
            region
        };
        // On a narrow grid, the image goes round more than once.
        (0..3).flat_map(move |lap| {
            let own = sender.origin[1] + lap * self.columns;
            let start = own.max(origin[1]);
            let end = (own + sender.cells().extent[1]).min(origin[1] + extent[1]);
            (0..if start < end { width } else { 0 }).map(move |row| {
                let (top, right) = (self.reader.padded(0) - 1, origin[1] + extent[1]);
                let source_row = origin[0] + row - sender.origin[0] + width;
                let source = region(source_row, start - own + width..end - own + width);
                (source, region(top - row, right - end..right - start))
            })
        })
    }
}
