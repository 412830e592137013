//! N-dimensional grids of partitions.

use serde::{Deserialize, Serialize};

use crate::{PartitionId, id_type};

id_type! {
    /// The direction of a neighbour on a grid: its offset on each axis, plus one, as digits in
    /// base three with the first axis most significant. Always zero on a graph.
    Side(u16)
}

/// Partitions laid out as tiles. A tile that is not a partition of the job is land.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// The number of tiles along each axis. Ids are row-major: the last axis varies fastest.
    pub tiles: Vec<u32>,
    /// Whether each axis wraps around.
    pub periodic: Vec<bool>,
    /// How many cells deep a tiled field's halo is.
    pub width: u32,
    /// Whether diagonal neighbours count.
    pub corners: bool,
}

impl Grid {
    /// The most axes that a grid can have.
    pub const AXES_MAX: usize = 6;

    /// A grid with closed edges, halos one cell deep and no corners.
    pub fn new(tiles: &[u32]) -> Self {
        Self { tiles: tiles.to_vec(), periodic: vec![false; tiles.len()], width: 1, corners: false }
    }

    /// The number of tiles, land included.
    pub fn count(&self) -> u64 {
        self.tiles.iter().fold(1, |count, &tiles| count.saturating_mul(tiles.into()))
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

    /// The side from which the neighbour on `side` sees us.
    pub fn opposite(&self, side: Side) -> Side {
        Side(self.side_codes() - 1 - side.0)
    }

    /// Every side that can have a neighbour, in ascending order.
    pub fn sides(&self) -> impl Iterator<Item = Side> {
        (0..self.side_codes()).map(Side).filter(|&side| {
            let moved = self.offsets(side).iter().filter(|&&offset| offset != 0).count();
            moved == 1 || (moved > 1 && self.corners)
        })
    }

    /// The tile on `side` of `partition`, unless that is past a closed edge.
    pub fn neighbour(&self, partition: PartitionId, side: Side) -> Option<PartitionId> {
        let (coordinates, offsets) = (self.coordinates(partition), self.offsets(side));
        let mut id = 0;
        for (axis, &tiles) in self.tiles.iter().enumerate() {
            let at = i64::from(coordinates[axis]) + i64::from(offsets[axis]);
            let wrapped = at.rem_euclid(tiles.into());
            if wrapped != at && !self.periodic[axis] {
                return None;
            }
            id = id * tiles + wrapped as u32;
        }
        Some(PartitionId(id))
    }

    fn side_codes(&self) -> u16 {
        3u16.pow(self.tiles.len() as u32)
    }
}
