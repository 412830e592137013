//! The ties between neighbouring partitions, and what travels over them.

use serde::{Deserialize, Serialize};

use crate::{Buffer, Grid, PartitionId, Side};

/// A partition's tie to one neighbour. The neighbour always has the matching link, even where data
/// flows only one way. A partition's links are sorted by [`Link::key`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Where the neighbour lies. On a narrow periodic grid, one neighbour can be on several sides.
    pub side: Side,
    /// The neighbour.
    pub neighbour: PartitionId,
    /// Whether the neighbour reads from this partition.
    pub sends: bool,
    /// Whether this partition reads from the neighbour.
    pub receives: bool,
}

impl Link {
    /// The key that tells this link apart from the partition's other links.
    pub fn key(&self) -> (Side, PartitionId) {
        (self.side, self.neighbour)
    }
}

impl Grid {
    /// The links of `partition` to those of its neighbours for which `exists` holds.
    pub fn links(&self, partition: PartitionId, exists: impl Fn(PartitionId) -> bool) -> Vec<Link> {
        let mut links = Vec::new();
        if self.contains(partition) {
            self.visit_neighbours(partition, |side, neighbour| {
                if exists(neighbour) {
                    links.push(Link { side, neighbour, sends: true, receives: true });
                }
            });
        }
        links
    }
}

/// What a task reads from one neighbour.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halo {
    /// Where the neighbour lies, as the reader sees it.
    pub side: Side,
    /// The neighbour.
    pub from: PartitionId,
    /// A strip of a tiled field, the messages addressed to the reader, or else the whole field.
    pub data: Buffer,
}

impl Halo {
    /// The [`Link::key`] of the reader's link that this came over.
    pub fn key(&self) -> (Side, PartitionId) {
        (self.side, self.from)
    }
}
