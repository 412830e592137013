//! What one partition sees of its neighbours' fields.

use serde::{Deserialize, Serialize};

use crate::fold::Image;
use crate::{Buffer, Channel, Layout, PartitionId, Schema, Side, Topology, messages};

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
    /// What tells this link from the partition's others.
    pub fn key(&self) -> (Side, PartitionId) {
        (self.side, self.neighbour)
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

/// Cuts from `stored`, the field of `partition`, one halo for each of its `links`, overwriting
/// `halos`. A link that does not send gets an empty one.
pub fn cut(
    schema: &Schema,
    channel: Channel,
    partition: PartitionId,
    stored: &[u8],
    links: &[Link],
    halos: &mut [Halo],
) {
    let topology = schema.topology(channel.topology);
    let layout = &schema.field(channel.field).layout;
    let tile = schema.tile(channel.field, partition);
    for (link, halo) in links.iter().zip(&mut *halos) {
        (halo.side, halo.from) = (topology.opposite(partition, link.side), partition);
        halo.data.clear();
        match (&tile, topology) {
            _ if !link.sends || *layout == Layout::Messages => {}
            (Some(_), Topology::Grid(grid)) if grid.crosses_fold(partition, link.side) => {
                let image = Image::new(schema, channel.field, link.neighbour);
                image.expect("both ends are on the fold").read(partition, stored, &mut halo.data);
            }
            (Some(tile), Topology::Grid(grid)) => {
                tile.read_strip(grid, link.side, stored, &mut halo.data);
            }
            _ => halo.data.append(stored),
        }
    }
    if *layout == Layout::Messages {
        for (to, side, message) in messages::iter(stored) {
            match links.binary_search_by_key(&(side, to), Link::key) {
                Ok(index) if links[index].sends => halos[index].data.append(message),
                _ => {}
            }
        }
    }
}

/// Fills the margins of a tiled field from `halos`, which are in key order, with zeros on sides
/// that have no neighbour. See [`Grid::corners`](crate::Grid::corners) for those. Does nothing to a field of another layout.
pub fn fill_margins(
    schema: &Schema,
    channel: Channel,
    partition: PartitionId,
    stored: &mut [u8],
    halos: &[Halo],
) {
    let Topology::Grid(grid) = schema.topology(channel.topology) else { return };
    let Some(tile) = schema.tile(channel.field, partition) else { return };
    let (halos, turned) =
        halos.split_at(halos.partition_point(|it| !grid.crosses_fold(partition, it.side)));
    let mut halos = halos.iter().peekable();
    for side in grid.margins() {
        let strip = halos.next_if(|halo| halo.side == side).map(|halo| &halo.data[..]);
        tile.write_margin(grid, side, stored, strip);
    }
    if let Some(image) = Image::new(schema, channel.field, partition) {
        turned.iter().for_each(|halo| image.write(halo.from, &halo.data, stored));
    }
}
