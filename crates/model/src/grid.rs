//! N-dimensional grids of partitions.

use serde::{Deserialize, Serialize};

use crate::{Land, PartitionId, id_type};

id_type! {
    /// The direction of a neighbour on a grid: its offset on each axis, plus one, as digits in
    /// base three with the first axis most significant. Always zero on a graph.
    Side(u16)
}

/// Where the fold and its two poles lie. They are half of the grid's width apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fold {
    /// Along the far side of the last row, with a pole before the first column. This is NEMO's
    /// F-point pivot, and the fold of MOM, POP and CICE.
    Faces,
    /// Through the middle of the last row, with a pole in the first column: NEMO's T-point pivot.
    Centres,
}

impl Fold {
    /// Tiles must be this much thicker than their halos. An image is shifted by up to two points,
    /// and the edges of opposite tiles may differ by one more.
    pub const SLACK: u64 = 3;
}

/// Partitions laid out as tiles. A tile that is not a partition of the job is land.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// The number of tiles along each axis. Ids are row-major: the last axis varies fastest.
    pub tiles: Vec<u32>,
    /// Whether each axis wraps around.
    pub periodic: Vec<bool>,
    /// Whether the last row is joined to itself, as on a tripolar grid. There must be two axes, of
    /// which only the second is periodic. A tile on the fold has three neighbours across it, even
    /// without `corners`.
    pub fold: Option<Fold>,
    /// How many cells deep the halos of its fields are, at most.
    pub width: u32,
    /// Whether diagonal neighbours count. If not, kernels must not read the corners of a tiled
    /// field's margins, which have every bit set: in floats that is a NaN, so a mistake shows.
    pub corners: bool,
    /// Whether Stencil chose the tiles. Every kernel must then work on any rectangle: it computes
    /// each cell from its global index and the cells within `width` of it, as they were before the
    /// launch, and contributes terms to sums one by one. It may be run on a [`Part`](crate::Part).
    pub auto: bool,
    /// The cells that are land, if there is a mask by cell.
    pub land: Option<Land>,
    /// The part of that land which is too far from the sea to hold
    /// [ghost cells](crate::Tiled::has_ghosts). If this is given, a tile may be left out of the job
    /// only if it and the cells around it are all inland. Ghost cells and staggered fields on a grid
    /// with land need it.
    pub inland: Option<Land>,
}

impl Grid {
    /// The most axes that a grid can have.
    pub const AXES_MAX: usize = 6;

    /// A grid with closed edges, halos one cell deep and no corners.
    pub fn new(tiles: &[u32]) -> Self {
        let periodic = vec![false; tiles.len()];
        let (tiles, land, inland) = (tiles.to_vec(), None, None);
        Self { tiles, periodic, fold: None, width: 1, corners: false, auto: false, land, inland }
    }

    /// The number of tiles, land included.
    pub fn count(&self) -> u64 {
        self.tiles.iter().fold(1, |count, &tiles| count.saturating_mul(tiles.into()))
    }

    /// The fewest cells that a tile may have on an axis.
    pub fn thickness_min(&self) -> u64 {
        (u64::from(self.width) + self.fold.map_or(0, |_| Fold::SLACK)).max(1)
    }

    /// Whether `partition` is one of the tiles.
    pub fn contains(&self, partition: PartitionId) -> bool {
        u64::from(partition.0) < self.count()
    }

    /// Where `partition` lies on each axis. Entries past the last axis are zero.
    pub fn coordinates(&self, partition: PartitionId) -> [u32; Self::AXES_MAX] {
        let (mut coordinates, mut rest) = ([0; Self::AXES_MAX], partition.0);
        for (axis, &tiles) in self.tiles.iter().enumerate().rev() {
            (coordinates[axis], rest) = (rest % tiles, rest / tiles);
        }
        coordinates
    }

    /// The side at `offsets`, which are -1, 0 or 1 on each axis.
    pub fn side(offsets: &[i8]) -> Side {
        Side(offsets.iter().fold(0, |code, &offset| code * 3 + (offset + 1) as u16))
    }

    /// The offset of `side` on each axis. Entries past the last axis are zero.
    pub fn offsets(&self, side: Side) -> [i8; Self::AXES_MAX] {
        let (mut offsets, mut rest) = ([0; Self::AXES_MAX], side.0);
        for axis in (0..self.tiles.len()).rev() {
            (offsets[axis], rest) = ((rest % 3) as i8 - 1, rest / 3);
        }
        offsets
    }

    /// The side from which the neighbour on `side` of `partition` sees it.
    pub fn opposite(&self, partition: PartitionId, side: Side) -> Side {
        if self.crosses_fold(partition, side) { side } else { Side(self.side_codes() - 1 - side.0) }
    }

    /// Whether `partition` is in the last row of tiles, and that has a fold.
    pub fn is_on_fold(&self, partition: PartitionId) -> bool {
        self.fold.is_some() && partition.0 / self.tiles[1] + 1 == self.tiles[0]
    }

    /// Whether the neighbour on `side` of `partition` is across a fold.
    pub fn crosses_fold(&self, partition: PartitionId, side: Side) -> bool {
        self.is_on_fold(partition) && self.offsets(side)[0] == 1
    }

    /// Every side that can have a neighbour, in ascending order.
    pub fn sides(&self) -> impl Iterator<Item = Side> {
        let is_face = |side| self.offsets(side).iter().filter(|&&offset| offset != 0).count() == 1;
        self.margins().filter(move |&side| self.corners || is_face(side))
    }

    /// Every side of a tile in ascending order, with the corners even if they have no neighbours.
    pub fn margins(&self) -> impl Iterator<Item = Side> {
        let (codes, centre) = (self.side_codes(), self.side_codes() / 2);
        (0..codes).filter(move |&code| code != centre).map(Side)
    }

    /// Calls `visit` with each of [`Self::sides`] that is not past a closed edge, and with the tile there.
    /// Then does the same for those across a fold.
    pub fn visit_neighbours(
        &self,
        partition: PartitionId,
        mut visit: impl FnMut(Side, PartitionId),
    ) {
        self.visit_from(0, &self.coordinates(partition), (0, 0, false), &mut visit);
        if self.is_on_fold(partition) {
            let (columns, own) = (i64::from(self.tiles[1]), partition.0 % self.tiles[1]);
            for offset in [-1, 0, 1] {
                let column = (-1 - i64::from(own) - i64::from(offset)).rem_euclid(columns);
                visit(Self::side(&[1, offset]), PartitionId(partition.0 - own + column as u32));
            }
        }
    }

    /// Tries each offset on `axis`, given the side's code and the tile's id over the axes before it.
    fn visit_from(
        &self,
        axis: usize,
        origin: &[u32],
        (code, id, moved): (u16, u32, bool),
        visit: &mut impl FnMut(Side, PartitionId),
    ) {
        let Some(&tiles) = self.tiles.get(axis) else {
            if moved {
                visit(Side(code), PartitionId(id));
            }
            return;
        };
        let (at, wraps, may_move) = (origin[axis], self.periodic[axis], self.corners || !moved);
        let mut go = |digit, to| {
            self.visit_from(
                axis + 1,
                origin,
                (code * 3 + digit, id * tiles + to, moved || digit != 1),
                visit,
            )
        };
        if may_move && (at > 0 || wraps) {
            go(0, at.checked_sub(1).unwrap_or(tiles - 1));
        }
        go(1, at);
        if may_move && (at + 1 < tiles || wraps) {
            go(2, if at + 1 < tiles { at + 1 } else { 0 });
        }
    }

    fn side_codes(&self) -> u16 {
        3u16.pow(self.tiles.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tile on `side` of `partition`, unless that is past a closed edge.
    fn neighbour(grid: &Grid, partition: PartitionId, side: Side) -> Option<PartitionId> {
        let (coordinates, offsets) = (grid.coordinates(partition), grid.offsets(side));
        let mut id = 0;
        for (axis, &tiles) in grid.tiles.iter().enumerate() {
            let at = i64::from(coordinates[axis]) + i64::from(offsets[axis]);
            let wrapped = at.rem_euclid(tiles.into());
            if wrapped != at && !grid.periodic[axis] {
                return None;
            }
            id = id * tiles + wrapped as u32;
        }
        Some(PartitionId(id))
    }

    #[test]
    fn visiting_neighbours_agrees_with_asking_side_by_side() {
        for (tiles, flags) in [&[1][..], &[2, 1], &[3, 4], &[2, 3, 4]]
            .into_iter()
            .flat_map(|t| (0..16).map(move |f| (t, f)))
        {
            let periodic = (0..tiles.len()).map(|axis| flags >> axis & 1 == 1).collect();
            let grid = Grid { periodic, corners: flags >= 8, ..Grid::new(tiles) };
            for tile in (0..grid.count() as u32).map(PartitionId) {
                let mut visited = Vec::new();
                grid.visit_neighbours(tile, |side, other| visited.push((side, other)));
                let asked =
                    grid.sides().filter_map(|side| Some((side, neighbour(&grid, tile, side)?)));
                assert_eq!(visited, asked.collect::<Vec<_>>());
            }
        }
    }
}
