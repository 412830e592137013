//! Which cells a kernel can see from a rectangle of a tile, in that tile and in its neighbours.

use std::ops::Range;

use crate::{Buffer, Grid, Link, PartitionId, Rectangle, Tile, Tiled};

impl Rectangle {
    /// Grows into the smallest rectangle that also holds `other`.
    pub fn include(&mut self, other: &Self) {
        for axis in 0..Grid::AXES_MAX {
            let end = self.span(axis).end.max(other.span(axis).end) as usize;
            self.origin[axis] = self.origin[axis].min(other.origin[axis]);
            self.extent[axis] = end - self.origin[axis];
        }
    }

    fn span(&self, axis: usize) -> Range<i64> {
        self.origin[axis] as i64..(self.origin[axis] + self.extent[axis]) as i64
    }

    fn widened(&self, axis: usize, by: u32) -> Range<i64> {
        self.span(axis).start - i64::from(by)..self.span(axis).end + i64::from(by)
    }

    /// Its cells that lie within `span` on each axis of `grid`, if there are any.
    fn clipped(&self, grid: &Grid, span: impl Fn(usize) -> Range<i64>) -> Option<Self> {
        let mut clipped = Self::default();
        for axis in 0..grid.tiles.len() {
            let (own, limit) = (self.span(axis), span(axis));
            let (start, end) = (own.start.max(limit.start), own.end.min(limit.end));
            clipped.origin[axis] = (start < end).then_some(start as usize)?;
            clipped.extent[axis] = (end - start) as usize;
        }
        Some(clipped)
    }
}

/// What a task on some `cells` of the tile `reader` sees of a field whose halos it reads.
#[allow(missing_docs, reason = "the summary names each field")]
pub struct Reach<'a> {
    pub field: &'a Tiled,
    pub grid: &'a Grid,
    pub reader: PartitionId,
    pub cells: &'a Rectangle,
}

impl Reach<'_> {
    /// The cells that it sees in its own tile.
    pub fn in_own_tile(&self) -> Rectangle {
        let tile = self.field.cells_of(self.grid, self.reader);
        let seen = tile.clipped(self.grid, |axis| self.cells.widened(axis, self.field.halo));
        seen.expect("the cells are in the tile")
    }

    /// Cells of the neighbour that include all that it sees over `link`, unless it sees none.
    pub fn over(&self, link: &Link) -> Option<Rectangle> {
        let Self { field, grid, reader, cells } = *self;
        let [own, other] = [reader, link.neighbour].map(|tile| field.cells_of(grid, tile));
        let seen = |axis| cells.widened(axis, field.halo);
        if grid.crosses_fold(reader, link.side) {
            // The kind of fold and of point shifts an image by up to two rows or columns.
            let depth = Some(seen(0).end - own.span(0).end).filter(|&depth| depth > 0)?;
            let (top, columns) = (other.span(0).end, field.cells().last()? as i64);
            let laps = (0..3).filter_map(|lap| {
                let image = lap * columns - seen(1).end - 1..lap * columns - seen(1).start + 2;
                other.clipped(grid, |axis| [top - depth - 2..top, image.clone()][axis].clone())
            });
            return laps.reduce(|mut all, lap| {
                all.include(&lap);
                all
            });
        }
        let offsets = grid.offsets(link.side);
        other.clipped(grid, |axis| {
            let (seen, own, other) = (seen(axis), own.span(axis), other.span(axis));
            match offsets[axis] {
                0 => seen,
                1 => other.start..other.start + seen.end - own.end,
                _ => other.end + seen.start - own.start..other.end,
            }
        })
    }
}

impl Tile {
    /// Appends `cells` of `stored` to `out`, with their faces and the ghost cells that adjoin them.
    pub fn read_cells(&self, cells: &Rectangle, stored: &[u8], out: &mut Buffer) {
        self.read(&self.state(cells), stored, out);
    }

    /// Overwrites `cells` of `stored` with what [`Self::read_cells`] gave for them.
    pub fn write_cells(&self, cells: &Rectangle, stored: &mut [u8], source: &[u8]) {
        self.write(&self.state(cells), stored, source);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Axis::{Cells, Faces};
    use crate::*;

    /// What a task on `cells` of `reader` sees, if every tile holds only the cells that `kept` names.
    fn seen(
        schema: &Schema,
        (reader, cells): (PartitionId, &Rectangle),
        kept: impl Fn(Option<&Link>) -> Option<Rectangle>,
    ) -> Buffer {
        let channel = Channel { field: FieldId(0), topology: TopologyId(0) };
        let (_, grid) = schema.tiled(channel.field).unwrap();
        let stored = |id: PartitionId, kept: Option<Rectangle>| {
            let (tile, mut stored) =
                (schema.tile(FieldId(0), id).unwrap(), schema.initial(FieldId(0), id));
            kept.iter().for_each(|kept| tile.visit(&tile.state(kept), |run| stored[run].fill(1)));
            stored
        };
        let halos = Vec::from_iter(grid.links(reader, |_| true).into_iter().map(|link| {
            let back = Link { side: grid.opposite(reader, link.side), neighbour: reader, ..link };
            let (from, mut halos) = (link.neighbour, [Halo::default()]);
            halo::cut(schema, channel, from, &stored(from, kept(Some(&link))), &[back], &mut halos);
            std::mem::take(&mut halos[0])
        }));
        let (mut own, mut seen) = (stored(reader, kept(None)), Buffer::default());
        halo::fill_margins(schema, channel, reader, &mut own, &halos);
        let tile = schema.tile(channel.field, reader).unwrap();
        tile.read(&tile.around(cells, tile.width), &own, &mut seen);
        seen
    }

    #[test]
    fn no_cell_sees_beyond_its_reach() {
        let folds = [None, Some(Fold::Faces), Some(Fold::Centres)];
        for (fold, flags) in folds.into_iter().flat_map(|it| (0..128).map(move |flags| (it, flags)))
        {
            let has = |bit: usize| flags >> bit & 1 == 1;
            let (periodic, width) = (vec![fold.is_none() && has(2), true], 1 + u32::from(has(6)));
            let grid = Grid { periodic, fold, width, corners: has(5), ..Grid::new(&[2, 3]) };
            let field = Tiled {
                shape: vec![11 + u64::from(has(0)), 16 + u64::from(has(1))],
                axes: [0, 1].map(|axis| if has(axis) { Faces } else { Cells }).to_vec(),
                has_ghosts: has(4),
                orientation: Orientation { is_on_far_face: [has(2), has(3)], is_vector: false },
                ..Tiled::new(Dtype::U8, (TopologyId(0), &grid), &[0, 0])
            };
            let fields = vec![Field::new("field", Layout::Tiled(field.clone()))];
            let topologies = vec![Topology::Grid(grid.clone())];
            let schema = Schema { fields, topologies, ..Schema::default() };
            for reader in (0..6).map(PartitionId) {
                let tile = field.cells_of(&grid, reader);
                for at in 0..tile.extent[0] * tile.extent[1] {
                    let at = [at / tile.extent[1], at % tile.extent[1]];
                    let start = |axis: usize| (tile.origin[axis] + at[axis]) as i64;
                    let cells = &tile.clipped(&grid, |axis| start(axis)..start(axis) + 1).unwrap();
                    let reach = Reach { field: &field, grid: &grid, reader, cells };
                    let all = |link: Option<&Link>| {
                        Some(field.cells_of(&grid, link.map_or(reader, |it| it.neighbour)))
                    };
                    let reached = |link: Option<&Link>| {
                        link.map_or(Some(reach.in_own_tile()), |link| reach.over(link))
                    };
                    let task = (reader, cells);
                    let is_same = seen(&schema, task, reached) == seen(&schema, task, all);
                    assert!(is_same, "{cells:?} of {field:?} on {grid:?}");
                }
            }
        }
    }
}
