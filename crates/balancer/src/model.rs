//! Predicts a rank's time for an iteration from the partitions that it would hold.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Structure;
use stencil_placement::{Capacity, Footprint, Ranks, neighbours};
use stencil_protocol::RankId;
use stencil_protocol::worker::Loads;

use crate::speed::{self, Tile};
use crate::window::Window;

/// The core time that one halo takes at each end of a link between two ranks, apart from its bytes.
const HALO_MS: f64 = 0.01;
/// The rate at which one core sends halos and receives as many.
const HALO_BYTES_PER_MS: f64 = 500e3;
/// A machine is taken to send this many bytes of halos in a round trip, and to receive as many.
const BYTES_PER_ROUND_TRIP: f64 = 384.0 * 1024.0;
/// A partition is *long* if it takes this share of the ideal time, so that two cannot share a core.
const LONG: f64 = 0.6;
/// Long partitions may hold this share of a rank's cores before they and the short ones delay each other.
const LONG_CORES_SHARE: f64 = 0.75;
/// A slow rank keeps partitions that take up to this many times as long as the other ranks need,
/// because a rank that is emptied can no longer be measured.
const LONGEST_MAX: f64 = 1.1;

/// The time that a partition is taken to need on a rank that is to be emptied.
const UNUSABLE_MS: f64 = 1e9;

/// Neither stalls nor the network explain the waits in an iteration that takes this long, and this many
/// times as long as its round trips.
const LONG_ITERATION_MS: f64 = 2000.0;
const LONG_ITERATION_LATENCIES: f64 = 100.0;

/// A rank comes near being a straggler at this share of the slowness that makes one.
const SUSPECT_SHARE: f64 = 0.7;

/// What has been measured of a job.
#[derive(Clone, Debug)]
pub(crate) struct Sample {
    /// The ranks that may be given partitions, and every rank's account of those that it holds.
    pub ranks: Ranks,
    pub answers: BTreeMap<RankId, Loads>,
    /// The sickness of each of those ranks.
    pub sickness: Vec<f64>,
    /// An answer covers only the last few iterations, so it decides only how a rank's load divides
    /// among its partitions. The load itself is taken from this.
    pub window: Window,
    /// The least round trip between two typical machines.
    pub round_trip_ms: f64,
}

/// A job's partitions and ranks, which are known by their indices here.
pub(crate) struct Model {
    pub ranks: Vec<(RankId, Capacity)>,
    /// The number of each rank's machine, which is below the number of ranks.
    pub machines: Vec<usize>,
    /// Each rank's are together, the costliest first.
    pub tiles: Vec<Tile>,
    slowness: Vec<f64>,
    /// The ranks that are to have no partitions.
    pub unused: BTreeSet<RankId>,
    /// The least time that any placement allows, if links cost nothing.
    pub ideal_ms: f64,
    /// The time that a partition waits for remote halos in an iteration.
    pub latency_ms: f64,
    /// The time that a cut link takes in an iteration at each end: of a core, and of the network.
    link_ms: f64,
    wire_ms: f64,
    /// What a partition will hold at least, once all of its fields have been used.
    declared_bytes: f64,
}

/// Sums over the partitions of one rank.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    tiles: f64,
    core_ms: f64,
    cut_links: f64,
    pub bytes: f64,
    /// The number of long partitions, their times, and the squares of those.
    long: [f64; 3],
}

impl Model {
    /// Partitions that the driver has removed since the sample, or added, are left out.
    pub fn new(
        Sample { ranks, answers, window, round_trip_ms, .. }: &Sample,
        unused: &BTreeSet<RankId>,
        structure: &Structure,
    ) -> Self {
        let (mut tiles, mut indices) = (Vec::new(), BTreeMap::new());
        let (mut exchanges, mut halo_bytes) = (0.0_f64, 0.0);
        for (home, (&rank, capacity)) in ranks.iter().enumerate() {
            let Loads { partitions, exchanges_per_mille, exchange_bytes, .. } = &answers[&rank];
            let total_ns: f64 = partitions.iter().map(|load| load.iteration_ns as f64).sum();
            let ms_per_ns = window.load_ms(rank) * capacity.weight() as f64 / total_ns.max(1.0);
            exchanges = exchanges.max(f64::from(*exchanges_per_mille) / 1e3);
            for load in partitions {
                let (id, bytes) = (load.partition, load.state_bytes as f64);
                if structure.partitions().contains(&id) && !indices.contains_key(&id) {
                    let time_ms = load.iteration_ns as f64 * ms_per_ns + 1e-6;
                    let hint = structure.cost_hint(id).filter(|&it| it > 0.0).unwrap_or(1.0);
                    indices.insert(id, tiles.len());
                    tiles.push(Tile { id, home, time_ms, hint, bytes, links: Vec::new() });
                    halo_bytes += *exchange_bytes as f64;
                }
            }
        }
        for Tile { id, links, .. } in &mut tiles {
            links.extend(neighbours(structure, *id).filter_map(|other| indices.get(&other)));
        }
        let (mut link_ends, mut cut_links) = (0.0_f64, vec![0.0; ranks.len()]);
        for (tile, &other) in tiles.iter().flat_map(|it| it.links.iter().map(move |to| (it, to))) {
            link_ends += 1.0;
            cut_links[tile.home] += f64::from(tiles[other].home != tile.home);
        }
        let link_bytes = exchanges * halo_bytes / link_ends.max(1.0);
        // The network is known to be at least as fast as the job has needed so far.
        let mut first_ranks = BTreeMap::new();
        let machines =
            ranks.values().zip(0..).map(|(it, at)| *first_ranks.entry(it.machine).or_insert(at));
        let machines = Vec::from_iter(machines);
        let remote_links = most_remote_links(&tiles, |tile| machines[tiles[tile].home]);
        let most_links = cut_links.into_iter().fold(remote_links.max(1.0), f64::max);
        let proven_ms = window.iteration_ms() / most_links;
        let mut model = Self {
            machines,
            ranks: ranks.clone().into_iter().collect(),
            slowness: speed::slowness(&tiles, ranks.len()),
            unused: unused.clone(),
            tiles,
            ideal_ms: 0.0,
            latency_ms: exchanges * round_trip_ms,
            link_ms: exchanges * HALO_MS + link_bytes / HALO_BYTES_PER_MS,
            wire_ms: proven_ms.min(link_bytes / BYTES_PER_ROUND_TRIP * round_trip_ms),
            declared_bytes: Footprint::of(structure).partition_bytes() as f64,
        };
        // No placement beats the work shared by power, or the costliest tile on the fastest rank.
        let costs = || model.tiles.iter().map(|tile| model.cost_ms(tile));
        let fastest = model.slowness.iter().copied().fold(f64::MAX, f64::min);
        let even_ms = costs().sum::<f64>() / model.total_power();
        model.ideal_ms = costs().map(|cost| cost * fastest).fold(even_ms, f64::max);
        model
    }

    pub fn index_of(&self, rank: RankId) -> usize {
        self.ranks.partition_point(|&(other, _)| other < rank)
    }

    /// How much work `rank` does in a unit of time.
    pub fn power(&self, rank: usize) -> f64 {
        self.cores(rank) / self.slowness[rank]
    }

    pub fn total_power(&self) -> f64 {
        (0..self.ranks.len()).map(|rank| self.power(rank)).sum()
    }

    /// Adds a tile to the `load` of `rank` if `sign` is 1, or takes it away if that is -1. Adding it
    /// would raise the number of cut links by `cut_links`.
    pub fn add(&self, load: &mut Load, rank: usize, tile: usize, cut_links: f64, sign: f64) {
        let time_ms = self.cost_ms(&self.tiles[tile]) * self.slowness[rank];
        // A tile whose tasks and halos do not fit in an iteration cannot also wait for a core, so
        // more is set aside for it than it uses.
        let urgency = (time_ms.min(self.ideal_ms) + self.latency_ms) / self.ideal_ms;
        load.core_ms += sign * (time_ms * urgency.clamp(1.0, 1.5) + cut_links * self.link_ms);
        load.tiles += sign;
        load.cut_links += sign * cut_links;
        load.bytes += sign * self.tiles[tile].bytes.max(self.declared_bytes);
        if self.is_long(time_ms) {
            (0..).zip(&mut load.long).for_each(|(power, sum)| *sum += sign * time_ms.powi(power));
        }
    }

    /// Whether a tile that takes this time is [long](LONG).
    pub fn is_long(&self, time_ms: f64) -> bool {
        time_ms > LONG * self.ideal_ms
    }

    /// The core time of one tile, halos included, if each is on the rank that `owners` gives.
    pub fn tile_ms(&self, tile: usize, owners: &[usize]) -> f64 {
        let (rank, tile) = (owners[tile], &self.tiles[tile]);
        let cut_links = tile.links.iter().filter(|&&other| owners[other] != rank).count();
        self.cost_ms(tile) * self.slowness[rank] + cut_links as f64 * self.link_ms
    }

    /// The time that `load` would take on one core of typical speed, halos included.
    pub fn work_ms(&self, rank: usize, load: &Load) -> f64 {
        load.core_ms / self.slowness[rank]
    }

    /// A rank's time for an iteration, which the scarcest of its resources decides. Each long tile
    /// beyond [`LONG_CORES_SHARE`] is taken to leave cores idle for `caution` times its own time.
    pub fn time_ms(&self, rank: usize, load: &Load, caution: f64) -> f64 {
        let (cores, [count, sum_ms, squares]) = (self.cores(rank), load.long);
        if cores == 0.0 {
            return load.tiles * UNUSABLE_MS;
        }
        let long_ms = if count > 0.0 { squares / sum_ms } else { 0.0 };
        // If long tiles outnumber the cores, then the last ones run while other cores are idle.
        let crowded_ms = if count > cores { sum_ms + (cores - 1.0) * long_ms / 2.0 } else { 0.0 };
        // If they nearly fill the cores, a short task may take one that a long tile is about to need.
        let excess = (count.min(cores) - LONG_CORES_SHARE * cores).max(0.0);
        let idle_ms = if load.tiles > cores { excess * long_ms * caution } else { 0.0 };
        let busy_ms = (load.core_ms + idle_ms).max(crowded_ms);
        // A tile's tasks run one after another. The count makes each departure an improvement.
        let serial_ms = long_ms / LONGEST_MAX * (1.0 + count / 1e3);
        (busy_ms / cores).max(serial_ms).max(load.cut_links * self.wire_ms)
    }

    /// The time that the busiest machine's network takes for an iteration's halos, if each tile is on
    /// the rank that `owners` gives. A machine's ranks share its network.
    pub fn network_ms(&self, owners: &[usize]) -> f64 {
        most_remote_links(&self.tiles, |tile| self.machines[owners[tile]]) * self.wire_ms
    }

    /// The ranks that are far slower than most. The estimate of slowness is rough where costs are. So if
    /// the loads in `jumped` have only just become lopsided, a rank whose load is that of a straggler
    /// need only come near that.
    pub fn stragglers(&self, jumped: Option<&Window>) -> Vec<usize> {
        let limit = speed::straggling(self.slowness.clone());
        let has_jumped = |rank: usize| {
            jumped.is_some_and(|window| {
                let loads = Vec::from_iter(self.ranks.iter().map(|it| window.load_ms(it.0)));
                window.load_ms(self.ranks[rank].0) > speed::straggling(loads)
            })
        };
        let is_straggler = |&rank: &usize| {
            let slowness = self.slowness[rank];
            slowness > limit || (slowness > SUSPECT_SHARE * limit && has_jumped(rank))
        };
        (0..self.ranks.len()).filter(is_straggler).collect()
    }

    /// Whether machines differ greatly in speed, and an iteration is too long for the network to explain
    /// its waits. Those are then for the slow machines' tasks, and shrink with their load.
    pub fn waits_for_slow_tasks(&self, iteration_ms: f64) -> bool {
        // With a few rough tiles, slowness is not estimated. Each rank's cheapest tile still shows it.
        let shares = || self.tiles.chunk_by(|a, b| a.home == b.home);
        let cheapest = || shares().filter_map(|share| Some(share.last()?.time_ms));
        let fastest = cheapest().fold(f64::MAX, f64::min);
        cheapest().any(|it| it > speed::STRAGGLER_SLOWNESS * fastest)
            && iteration_ms > LONG_ITERATION_MS.max(LONG_ITERATION_LATENCIES * self.latency_ms)
    }

    /// Whether `rank` has the memory for `load`, and may be given it.
    pub fn fits(&self, rank: usize, load: &Load) -> bool {
        self.ranks[rank].1.holds(load.bytes as u64) && (self.cores(rank) > 0.0 || load.tiles == 0.0)
    }

    /// Whether `rank` has the memory for `load`, and for one more tile like those in it.
    pub fn has_space(&self, rank: usize, load: &Load) -> bool {
        self.ranks[rank].1.holds((load.bytes + load.bytes / load.tiles.max(1.0)) as u64)
    }

    /// The share that would be added to the time of an iteration if every link were cut.
    pub fn scattering_overhead(&self) -> f64 {
        let links_ms: f64 = self.tiles.iter().map(|it| it.links.len() as f64 * self.link_ms).sum();
        (links_ms / self.total_power() + self.latency_ms) / self.ideal_ms
    }

    /// The time that a tile would take on a rank of typical speed.
    pub fn cost_ms(&self, tile: &Tile) -> f64 {
        tile.time_ms / self.slowness[tile.home]
    }

    fn cores(&self, rank: usize) -> f64 {
        let (id, capacity) = self.ranks[rank];
        capacity.weight() as f64 * f64::from(!self.unused.contains(&id))
    }
}

/// The most links that lead from any one machine to others, given the `machine` of each tile.
fn most_remote_links(tiles: &[Tile], machine: impl Fn(usize) -> usize) -> f64 {
    let mut counts = BTreeMap::<usize, usize>::new();
    for (index, tile) in tiles.iter().enumerate() {
        let remote = tile.links.iter().filter(|&&other| machine(other) != machine(index));
        *counts.entry(machine(index)).or_default() += remote.count();
    }
    counts.into_values().max().unwrap_or(0) as f64
}
