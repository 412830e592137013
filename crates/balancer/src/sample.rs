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

/// A partition may take this many times as long as the other ranks need, before its rank counts as
/// too slow for it. A rank that is emptied can no longer be measured.
pub(crate) const LONGEST_MAX: f64 = 1.1;
/// The core time that one halo takes at each end of a link between two ranks, apart from its bytes.
const HALO_MS: f64 = 0.01;
/// The rate at which one core sends halos and receives as many.
const HALO_BYTES_PER_MS: f64 = 500e3;

/// The ranks' answers about their partitions. Each is taken in as it arrives, at a cost in
/// proportion to its own size.
#[derive(Default)]
pub(crate) struct Sample {
    answers: usize,
    tiles: FxHashMap<PartitionId, Tile>,
    links: Vec<PartitionId>,
    /// The least round trip between two typical machines of the job.
    pub round_trip_ms: f64,
    /// The mean load of a core, and the time that a partition waits for remote halos meanwhile.
    period_ms: f64,
    latency_ms: f64,
    /// The time of all tasks in an iteration, and what cutting every link would add to it.
    tasks_ms: f64,
    all_links_ms: f64,
}

/// A partition as it was measured.
pub(crate) struct Tile {
    /// The rank that holds it, as an index in the order of their answers.
    pub home: usize,
    /// Its task time in an iteration on that rank. It is positive.
    pub time_ms: f64,
    /// The core time that each of its links takes in an iteration if it leads to another rank.
    pub link_ms: f64,
    /// The work that its driver expects of it, in any unit, or 1.
    pub hint: f64,
    pub bytes: u64,
    links: Range<usize>,
}

/// What a rank holds. The planner changes it move by move.
#[derive(Default)]
pub(crate) struct Share {
    pub id: RankId,
    pub capacity: Capacity,
    /// The partitions that it had and still has.
    pub staying: Vec<PartitionId>,
    /// The time for its tasks and its halos in an iteration, divided by its cores.
    pub load_ms: f64,
    /// The longest time of any of its partitions, and of any that it has received.
    pub longest_ms: f64,
    pub longest_received_ms: f64,
    pub bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Sample {
    /// Takes the answer of rank `id`, and returns its share.
    ///
    /// An answer covers only the last few iterations, so it decides only how the rank's load divides
    /// among its partitions. The load itself is taken from `window`.
    pub fn add(&mut self, id: RankId, loads: &Loads, window: &Window, now: &Situation) -> Share {
        let home = self.answers;
        self.answers += 1;
        let measured = BTreeMap::from_iter(loads.partitions.iter().map(|it| (it.partition, it)));
        let mean = |sum: f64| sum / measured.len().max(1) as f64;
        let mean_ns = mean(measured.values().map(|load| load.iteration_ns as f64).sum());
        let mean_bytes = mean(measured.values().map(|load| load.state_bytes as f64).sum());
        let mut share = Share { id, capacity: now.placement.capacity(id), ..Share::default() };
        let ms_per_ns = mean(window.load_ms(id) * share.cores()) / mean_ns.max(1.0);
        let exchanges = f64::from(loads.exchanges_per_mille) / 1e3;
        self.period_ms = window.mean_load_ms();
        self.latency_ms = self.latency_ms.max(exchanges * self.round_trip_ms);
        for &partition in now.placement.partitions(id) {
            // The driver may have removed it from a rank that has answered, and added it again.
            if self.tiles.contains_key(&partition) {
                continue;
            }
            // A partition that the driver has only just added is taken to be like the others.
            let load = measured.get(&partition);
            let time_ms = load.map_or(mean_ns, |load| load.iteration_ns as f64) * ms_per_ns + 1e-6;
            let bytes = load.map_or(mean_bytes as u64, |load| load.state_bytes);
            let hint = now.structure.cost_hint(partition).filter(|&it| it > 0.0).unwrap_or(1.0);
            let start = self.links.len();
            self.links.extend(neighbours(now.structure, partition));
            let (links, others) = (start..self.links.len(), self.links[start..].iter());
            let cut = others.filter(|&&other| now.placement.owner(other) != Some(id)).count();
            let halo_bytes = loads.exchange_bytes as f64 / links.len().max(1) as f64;
            let link_ms = exchanges * (HALO_MS + halo_bytes / HALO_BYTES_PER_MS);
            self.tasks_ms += time_ms;
            self.all_links_ms += links.len() as f64 * link_ms;
            self.tiles.insert(partition, Tile { home, time_ms, link_ms, hint, bytes, links });
            share.staying.push(partition);
            share.load_ms += (self.reserved_ms(time_ms) + cut as f64 * link_ms) / share.cores();
            share.longest_ms = share.longest_ms.max(time_ms);
            share.bytes += bytes;
        }
        share
    }

    /// A partition that is in the sample.
    pub fn tile(&self, partition: PartitionId) -> &Tile {
        &self.tiles[&partition]
    }

    /// The other end of each of a partition's links.
    pub fn neighbours(&self, tile: &Tile) -> impl Iterator<Item = (PartitionId, &Tile)> {
        self.links[tile.links.clone()].iter().filter_map(|&id| Some((id, self.tiles.get(&id)?)))
    }

    /// The core time to set aside for a partition that takes `time_ms`. One whose tasks and halos
    /// do not fit in an iteration cannot also wait for a core, so it is given more than it uses.
    pub fn reserved_ms(&self, time_ms: f64) -> f64 {
        time_ms * ((time_ms.min(self.period_ms) + self.latency_ms) / self.period_ms).clamp(1.0, 1.5)
    }

    /// The share that would be added to the time of an iteration if every link were cut.
    pub fn scattering_overhead(&self) -> f64 {
        self.all_links_ms / self.tasks_ms + self.latency_ms / self.period_ms
    }
}

impl Share {
    pub fn cores(&self) -> f64 {
        self.capacity.weight() as f64
    }

    /// A partition's tasks run one after another, so more cores do not shorten the longest.
    pub fn time_ms(&self) -> f64 {
        self.load_ms.max(self.longest_ms / LONGEST_MAX)
    }
}
