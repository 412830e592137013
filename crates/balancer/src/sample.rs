//! What each partition costs, and how the partitions are linked.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use stencil_model::PartitionId;
use stencil_placement::{Capacity, neighbours};
use stencil_protocol::RankId;
use stencil_protocol::worker::Loads;

use crate::Situation;
use crate::window::Window;

/// The core time that one halo takes at each end of a link between two ranks, apart from its bytes.
const HALO_MS: f64 = 0.02;
/// The rate at which one core sends halos and receives as many.
const HALO_BYTES_PER_MS: f64 = 500e3;

/// The ranks' answers about their partitions. Each is taken in as it arrives, at a cost in
/// proportion to its own size.
pub(crate) struct Sample {
    /// In the order of their answers. Other modules refer to a rank by its index here.
    pub ranks: Vec<Rank>,
    pub tiles: FxHashMap<PartitionId, Tile>,
    links: Vec<PartitionId>,
    /// Sums over the partitions: their exchanges in an iteration, and the bytes that those send.
    exchanges: f64,
    halo_bytes: f64,
}

/// A rank that has answered.
pub(crate) struct Rank {
    pub id: RankId,
    pub capacity: Capacity,
    pub partitions: Vec<PartitionId>,
    /// The sum and the maximum of its partitions' times.
    pub total_ms: f64,
    pub longest_ms: f64,
    pub probe_ms: f64,
}

/// A partition as it was measured.
pub(crate) struct Tile {
    /// The index of the rank that holds it.
    pub home: usize,
    /// Its task time in an iteration on that rank. It is positive.
    pub time_ms: f64,
    /// The work that its driver expects of it, in any unit, or 1.
    pub hint: f64,
    pub bytes: u64,
    links: Range<usize>,
}

impl Sample {
    /// An empty sample, with room for the whole job so that no later call has to move its table.
    pub fn new(now: &Situation) -> Self {
        let partitions = now.structure.partitions().len();
        let tiles = FxHashMap::with_capacity_and_hasher(partitions, <_>::default());
        Self { ranks: Vec::new(), tiles, links: Vec::new(), exchanges: 0.0, halo_bytes: 0.0 }
    }

    /// Adds a rank's answer. It covers only the last few iterations, so it decides only how the
    /// rank's load divides among its partitions. The load itself is taken from `window`.
    pub fn add(&mut self, id: RankId, loads: &Loads, window: &Window, now: &Situation) {
        let measured = BTreeMap::from_iter(loads.partitions.iter().map(|it| (it.partition, it)));
        let mean = |sum: f64| sum / measured.len().max(1) as f64;
        let mean_ns = mean(measured.values().map(|load| load.iteration_ns as f64).sum());
        let mean_bytes = mean(measured.values().map(|load| load.state_bytes as f64).sum());
        let (capacity, home) = (now.placement.capacity(id), self.ranks.len());
        let work_ms = window.load_ms(id) * capacity.weight() as f64;
        let ms_per_ns = mean(work_ms) / mean_ns.max(1.0);
        let mut rank = Rank {
            id,
            capacity,
            partitions: Vec::new(),
            total_ms: 0.0,
            longest_ms: 0.0,
            probe_ms: loads.probe_us as f64 / 1e3,
        };
        for &partition in now.placement.partitions(id) {
            // A partition that the driver has only just added is taken to be like the others.
            let load = measured.get(&partition);
            let time_ms = load.map_or(mean_ns, |load| load.iteration_ns as f64) * ms_per_ns + 1e-6;
            let bytes = load.map_or(mean_bytes as u64, |load| load.state_bytes);
            let start = self.links.len();
            self.links.extend(neighbours(now.structure, partition));
            let hint = now.structure.cost_hint(partition).filter(|&it| it > 0.0).unwrap_or(1.0);
            let tile = Tile { home, time_ms, hint, bytes, links: start..self.links.len() };
            // The driver may have removed it from a rank that has answered, and added it again.
            if let std::collections::hash_map::Entry::Vacant(entry) = self.tiles.entry(partition) {
                entry.insert(tile);
                rank.partitions.push(partition);
                rank.total_ms += time_ms;
                rank.longest_ms = rank.longest_ms.max(time_ms);
            }
        }
        let exchanges = f64::from(loads.exchanges_per_mille) / 1e3 * rank.partitions.len() as f64;
        self.exchanges += exchanges;
        self.halo_bytes += exchanges * loads.exchange_bytes as f64;
        crate::dump(|| {
            format!(
                "S {} {:?}",
                id.0,
                Vec::from_iter(
                    rank.partitions.iter().map(|p| (p.0, (self.tiles[p].time_ms * 1e3) as u64))
                )
            )
        }); // EXPERIMENT
        self.ranks.push(rank);
    }

    /// The partition, if it is in the sample.
    pub fn get(&self, partition: PartitionId) -> Option<&Tile> {
        self.tiles.get(&partition)
    }

    /// The other end of each of a partition's links.
    pub fn neighbours(&self, tile: &Tile) -> impl Iterator<Item = (PartitionId, &Tile)> {
        self.links[tile.links.clone()].iter().filter_map(|&id| Some((id, self.get(id)?)))
    }

    /// How many times an average partition sends halos in an iteration.
    pub fn exchanges(&self) -> f64 {
        self.exchanges / self.tiles.len().max(1) as f64
    }

    /// How many links there are, each counted from both ends.
    pub fn links(&self) -> f64 {
        self.links.len() as f64
    }

    /// The core time that a link between two ranks takes in an iteration, at each end.
    pub fn link_ms(&self) -> f64 {
        let bytes = self.halo_bytes / self.links.len().max(1) as f64;
        self.exchanges() * HALO_MS + bytes / HALO_BYTES_PER_MS
    }
}

impl std::ops::Index<PartitionId> for Sample {
    type Output = Tile;

    fn index(&self, partition: PartitionId) -> &Tile {
        &self.tiles[&partition]
    }
}
