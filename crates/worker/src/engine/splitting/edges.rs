//! Computes the edges of a tile before the tile, so that its halos travel while it runs.
//!
//! The first task runs the kernel on copies of the strips that other workers read, and sends the
//! results as halos. The second is the usual task over the whole tile. It does not send those halos
//! again, but fails the job if they came out differently.

use stencil_model::{Halo, Kernel, KernelError, Launch, Link, Part, Schema, Side, Task, Topology};
use stencil_protocol::Tick;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::ghosts::Route;
use crate::engine::tape::{Exchange, Stamp};

/// What has become of the edges of the launch at a partition's cursor.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum EarlyEdges {
    #[default]
    NotTried,
    /// The kernel failed on them. The whole task will show whether that is the edges' doing.
    Failed,
    /// They have made the sends up to this step, with halos that have this hash.
    Sent { until: Tick, hash: HaloHash },
}

/// The hash of some halos, in order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct HaloHash(u64);

impl HaloHash {
    pub fn add(&mut self, schema: &Schema, exchange: Exchange, halo: &Halo) {
        self.0 = xxh3_64_with_seed(&schema.canonical(exchange.channel.field, &halo.data), self.0);
    }
}

/// Whether the edges of `launch` can supply the halos of `exchange`. Those that it can all go
/// over every link of the grid of the first field that it writes, so that one set of strips serves them.
pub fn can_supply(schema: &Schema, launch: &Launch, exchange: Exchange) -> bool {
    let Exchange { channel, readers, new_links_only, route } = exchange;
    !new_links_only
        && route == Route::Owners
        && readers.is_none()
        && launch.writes.contains(&channel.field)
        && schema.tiled(launch.writes[0]).is_some_and(|(tiled, grid)| {
            grid.auto && tiled.grid == channel.topology && grid.width > 0
        })
}

/// Runs the kernel on the strips that face the `links` for which `is_remote` holds, and cuts their
/// halos into `outgoing`, which has a place for each link of each of `sends`.
pub fn compute(
    (task, kernel): (&Task<'_>, &dyn Kernel),
    part: &mut Part,
    sends: &[(Exchange, Stamp)],
    is_remote: impl Fn(usize) -> bool,
    outgoing: &mut [Halo],
) -> Result<(), KernelError> {
    let channel = sends[0].0.channel;
    let (Topology::Grid(grid), Some(tile)) =
        (task.schema.topology(channel.topology), task.tile(channel.field))
    else {
        unreachable!("edges are planned only for tiled fields");
    };
    if grid.is_on_fold(task.partition) {
        return Err("halos across a fold reach beyond the tile's edges".into());
    }
    let links: &[Link] = &task.links[channel.topology.index()];
    let remote = || links.iter().enumerate().filter(|&(index, _)| is_remote(index));
    // A corner is cut from a larger strip that holds it, if one is computed anyway.
    let source = |side: Side| {
        let wanted = grid.offsets(side);
        let candidates = remote().map(|(_, link)| (grid.offsets(link.side), link.side));
        let holders = candidates
            .filter(|(offsets, _)| offsets.iter().zip(wanted).all(|(&o, w)| o == 0 || o == w));
        holders.min_by_key(|(offsets, _)| offsets.iter().filter(|&&o| o != 0).count()).map(|h| h.1)
    };
    for (_, &Link { side, .. }) in remote().filter(|(_, l)| source(l.side) == Some(l.side)) {
        let cells = tile.cells().strip(grid, side);
        part.copy_from(task, cells.clone());
        part.run(task, kernel)?;
        for (index, link) in remote().filter(|(_, link)| source(link.side) == Some(side)) {
            for ((exchange, _), halos) in sends.iter().zip(outgoing.chunks_mut(links.len())) {
                let (field, halo) = (exchange.channel.field, &mut halos[index]);
                let written = task.launch.writes.iter().position(|&other| other == field);
                let stored = part.written(written.expect("edges supply only written fields"));
                (halo.side, halo.from) = (grid.opposite(task.partition, link.side), task.partition);
                halo.data.clear();
                let strip = task.schema.part(field, &cells).expect("it is tiled");
                strip.read_strip(grid, link.side, stored, &mut halo.data);
            }
        }
    }
    Ok(())
}
