//! What each partition costs, and how the partitions are linked.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_placement::{Capacity, neighbours};
use stencil_protocol::RankId;

use crate::Planner;

/// The core time that one halo takes at each end of a link between two ranks, apart from its bytes.
const HALO_MS: f64 = 0.01;
/// The rate at which one core sends halos and receives as many.
const HALO_BYTES_PER_MS: f64 = 500e3;
/// Partitions whose times differ by no more than this factor count as alike.
const SPREAD_EVEN_MAX: f64 = 1.25;

/// A partition as it was measured. Tiles and ranks are known by their indices in the [`Sample`].
pub(crate) struct Tile {
    pub id: PartitionId,
    /// The rank that holds it.
    pub home: usize,
    /// Its task time in an iteration on that rank. It is positive.
    pub time_ms: f64,
    /// The work that its driver expects of it, in any unit, or 1.
    pub hint: f64,
    pub bytes: u64,
    /// The other end of each of its links.
    pub links: Vec<usize>,
}

/// All the ranks' answers, as one graph.
#[derive(Default)]
pub(crate) struct Sample {
    pub ranks: Vec<(RankId, Capacity)>,
    pub tiles: Vec<Tile>,
    pub indices: BTreeMap<PartitionId, usize>,
    /// How many times a partition sends halos in an iteration,
    pub exchanges: f64,
    /// and how many bytes cross one link in each direction meanwhile.
    pub link_bytes: f64,
}

impl Sample {
    /// Partitions that the driver has removed since the answers, or added, are left out.
    ///
    /// An answer covers only the last few iterations, so it decides only how a rank's load divides
    /// among its partitions. The load itself is taken from the window.
    pub fn new(Planner { structure, ranks, answers, window, .. }: &Planner) -> Self {
        let (mut sample, mut halo_bytes) = (Self::default(), 0.0);
        for (home, (&rank, &capacity)) in ranks.iter().enumerate() {
            sample.ranks.push((rank, capacity));
            let loads = &answers[&rank];
            let total_ns: f64 = loads.partitions.iter().map(|load| load.iteration_ns as f64).sum();
            let ms_per_ns = window.load_ms(rank) * capacity.weight() as f64 / total_ns.max(1.0);
            let exchanges = f64::from(loads.exchanges_per_mille) / 1e3;
            sample.exchanges = sample.exchanges.max(exchanges);
            for load in &loads.partitions {
                let (id, bytes) = (load.partition, load.state_bytes);
                if structure.partitions().contains(&id) && !sample.indices.contains_key(&id) {
                    let time_ms = load.iteration_ns as f64 * ms_per_ns + 1e-6;
                    let hint = structure.cost_hint(id).filter(|&it| it > 0.0).unwrap_or(1.0);
                    sample.indices.insert(id, sample.tiles.len());
                    sample.tiles.push(Tile { id, home, time_ms, hint, bytes, links: Vec::new() });
                    halo_bytes += exchanges * loads.exchange_bytes as f64;
                }
            }
        }
        for tile in &mut sample.tiles {
            tile.links
                .extend(neighbours(structure, tile.id).filter_map(|id| sample.indices.get(&id)));
        }
        sample.link_bytes = halo_bytes / sample.link_ends().max(1.0);
        sample
    }

    /// The tile at the other end of each of a tile's links.
    pub fn neighbours(&self, tile: &Tile) -> impl Iterator<Item = &Tile> {
        tile.links.iter().map(|&index| &self.tiles[index])
    }

    /// The core time that a link between two ranks takes at each end, in an iteration.
    pub fn link_ms(&self) -> f64 {
        self.exchanges * HALO_MS + self.link_bytes / HALO_BYTES_PER_MS
    }

    /// The share that would be added to the job's core time if every link were cut.
    pub fn scattering_overhead(&self) -> f64 {
        self.link_ends() * self.link_ms() / self.tiles.iter().map(|tile| tile.time_ms).sum::<f64>()
    }

    /// Whether the partitions of some rank differ in time, which no slow machine explains. An eighth
    /// at either extreme is ignored. A rank lists its costliest partitions first.
    pub fn has_uneven_shares(&self) -> bool {
        let spread = |it: &[Tile]| it[it.len() / 8].time_ms / it[it.len() * 7 / 8].time_ms;
        self.tiles.chunk_by(|a, b| a.home == b.home).any(|share| spread(share) > SPREAD_EVEN_MAX)
    }

    fn link_ends(&self) -> f64 {
        self.tiles.iter().map(|tile| tile.links.len() as f64).sum()
    }
}
