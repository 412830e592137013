//! What one partition sees of its neighbours' fields.

use std::ops::Range;

use crate::fold::Image;
use crate::land::all_zero;
use crate::{
    Buffer, Channel, FieldId, Halo, Layout, Link, PartitionId, Schema, Tile, Topology, messages,
};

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
    let piece = schema.mesh_piece(channel.field, partition);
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
            (Some(tile), Topology::Indexed(lists)) => {
                tile.gather(lists.sent(partition, link.neighbour), stored, &mut halo.data);
            }
            (None, Topology::Indexed(lists)) if let Some(piece) = piece => {
                piece.gather(lists.sent(partition, link.neighbour), stored, &mut halo.data);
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
/// that have no neighbour. See [`Grid::corners`](crate::Grid::corners) for those. A field on a
/// mesh gets the rows of its halo in the same way. Does nothing to a field of another layout.
pub fn fill_margins(
    schema: &Schema,
    channel: Channel,
    partition: PartitionId,
    stored: &mut [u8],
    halos: &[Halo],
) {
    if let Some(piece) = schema.mesh_piece(channel.field, partition)
        && schema.fills_margins(channel)
    {
        return piece.scatter(halos, stored);
    }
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

/// Readies a field of a grid or a mesh for a task that is shown its margins with no exchange.
pub fn blank_margins(schema: &Schema, field: FieldId, partition: PartitionId, stored: &mut [u8]) {
    if let Some(tile) = schema.tile(field, partition) {
        tile.blank_margins(stored);
    } else if let Some(piece) = schema.mesh_piece(field, partition) {
        piece.blank_halo(stored);
    }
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
            let hidden = |tile: &Tile, reach| match tiled.has_ghosts {
                // A face is hidden with the cell after it, since that cell's tile supplies it.
                true => Tile { is_staggered: Default::default(), ..*tile }.land(
                    grid,
                    &grid.inland,
                    reach,
                ),
                false => tile.land(grid, &grid.land, reach),
            };
            let mut cells = hidden(&tile, tile.width);
            if let Some(image) = Image::new(schema, field, partition) {
                image.show_land(&mut cells, |points| hidden(points, 0));
            }
            Some(tile.bytes_of(&cells, tile.width))
        });
        let mut runs = runs.unwrap_or_default();
        runs.sort_unstable_by_key(|run| run.start);
        Self { runs }
    }

    /// Whether the piece is all sea.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Makes the land zero within `rows`, which are bytes of `stored`. Each run of bytes that is
    /// not zero yet is first given to `keep`, with its offset.
    pub fn hide(
        &self,
        stored: &mut Buffer,
        rows: Range<usize>,
        mut keep: impl FnMut(usize, &[u8]),
    ) {
        // On a grid with one axis, a run may reach across several bands of rows.
        let within = |run: &Range<usize>| run.start.max(rows.start)..run.end.min(rows.end);
        for run in self.runs.iter().map(within).filter(|run| !run.is_empty()) {
            // A mutable borrow of shared memory may take a system call.
            let bytes = &stored[run.clone()];
            if !all_zero(bytes) {
                keep(run.start, bytes);
                stored[run].fill(0);
            }
        }
    }
}
