//! The surveyed ranks and partitions, and the model of how long an iteration takes.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_placement::{Capacity, Graph};
use stencil_protocol::RankId;
use stencil_protocol::worker::Stage;

use crate::measure::{Costs, Sample};
use crate::{Config, Situation, mean, quantile};

/// The costliest stages are balanced separately, and the others as one.
const STAGES: usize = 4;
/// No network is taken to be faster than this.
const DELAY_MIN_MS: f64 = 0.05;
/// A partition begins to count as long when its tasks take the first share of an iteration, and
/// counts in full at the second.
const LONG_SHARES: [f64; 2] = [0.5, 0.7];
/// A rank is crowded once its long partitions outnumber the first share of its cores, and fully
/// crowded at the second.
const CROWDED_SHARES: [f64; 2] = [0.75, 1.25];
/// The exponent of the norm that combines two lower bounds on an iteration's time.
const SMOOTHNESS: f64 = 8.0;

/// Link prices are for partitions with this many links. With more, each is taken to carry less.
const DEGREE: f64 = 4.0;
/// A drift must stand out from the noise by this many standard errors.
const SIGNIFICANCE: f64 = 2.5;

/// Task time in one iteration, by stage, in milliseconds.
pub(super) type Cost = [f64; STAGES];

/// A partition. Its costs are those on a machine of typical speed.
#[derive(Clone)]
pub(super) struct Item {
    /// The mean over the surveys.
    pub cost: Cost,
    pub total_ms: f64,
    pub bytes: u64,
    /// The index of the rank that holds it now.
    pub home: usize,
}

#[derive(Clone)]
pub(super) struct Rank {
    pub id: RankId,
    pub capacity: Capacity,
    pub cores: f64,
    pub slowness: f64,
    /// The share of its measured load that is certainly not stolen time.
    certainty: f64,
}

/// Costs by vertex and slownesses by rank, as one survey found them.
#[derive(Clone)]
struct Scenario {
    costs: Vec<Cost>,
    slowness: Vec<f64>,
}

/// What the search rearranges. Partitions are numbered as the vertices of `graph`.
#[derive(Clone)]
pub(crate) struct Problem {
    pub(super) graph: Graph,
    pub(super) items: Vec<Item>,
    pub(super) ranks: Vec<Rank>,
    scenarios: Vec<Scenario>,
    /// Each stage's time if it were spread perfectly.
    levels: Cost,
    /// No placement makes an iteration shorter than this, so no rank needs less load.
    pub(super) target_ms: f64,
    /// The time that an iteration spends on one halo after another.
    delay_ms: f64,
    /// The core time that a cut link between two cheap partitions takes, at each end.
    plain_link_ms: f64,
    /// What any cut link takes on top of that, to encrypt and copy its halos.
    copying_ms: f64,
    /// What an iteration takes at best, given that delay.
    period_ms: f64,
    /// The bytes of an average rank, and the share of the time that checkpoints take at that size.
    mean_bytes: f64,
    checkpoint_share: f64,
    config: Config,
}

impl Problem {
    /// Covers the ranks of the newest survey. `floor_ms` is the highest load among the others.
    pub fn new(
        costs: &Costs,
        now: &Situation,
        floor_ms: f64,
        round_trip_ms: f64,
        config: &Config,
    ) -> Option<Self> {
        let samples = costs.recent(config);
        let surveyed = samples.first()?.ranks.keys().filter(|&&id| now.placement.contains(id));
        let ids: Vec<_> = surveyed.copied().collect();
        let homes = ids.iter().enumerate().flat_map(|(home, &id)| {
            now.placement.partitions(id).iter().map(move |&partition| (partition, home))
        });
        let homes: BTreeMap<_, _> = homes.collect();
        let graph = Graph::new(now.structure, homes.keys().copied().collect());
        let scenarios = scenarios(costs, &graph.partitions, &ids, config);
        let items = homes.iter().enumerate().map(|(vertex, (partition, &home))| {
            let cost: Cost =
                std::array::from_fn(|s| mean(scenarios.iter().map(|k| k.costs[vertex][s])));
            let seen = samples.iter().find_map(|sample| sample.partitions.get(partition));
            Item {
                cost,
                total_ms: cost.iter().sum(),
                bytes: seen.map_or(0, |seen| seen.bytes),
                home,
            }
        });
        let items: Vec<_> = items.collect();
        let ranks = ids.iter().enumerate().map(|(index, &id)| {
            let capacity = now.placement.capacity(id);
            let slowness = mean(scenarios.iter().map(|scenario| scenario.slowness[index]));
            let stolen = samples.iter().map(|sample| sample.stolen(id)).fold(0.0, f64::max);
            let certainty = 1.0 / (1.0 + config.stolen_error * stolen / (1.0 - stolen));
            Rank { id, capacity, cores: capacity.weight() as f64, slowness, certainty }
        });
        let ranks: Vec<_> = ranks.collect();

        let power: f64 = ranks.iter().map(|rank| rank.cores / rank.slowness).sum();
        let levels: Cost =
            std::array::from_fn(|s| items.iter().map(|i| i.cost[s]).sum::<f64>() / power);
        let typical = quantile(ranks.iter().map(|rank| rank.slowness), 0.5)?;
        let longest_ms = typical * items.iter().map(|item| item.total_ms).fold(0.0, f64::max);
        let target_ms = levels.iter().sum::<f64>().max(floor_ms).max(0.9 * longest_ms);
        let halo_ms = (round_trip_ms * config.delay_per_round_trip).max(DELAY_MIN_MS);
        let delay_ms = samples[0].exchanges * halo_ms;
        let degree = mean((0..graph.len()).map(|vertex| graph.neighbours(vertex).len() as f64));
        let plain_link_ms = delay_ms * config.link_time_per_delay * (DEGREE / degree).min(1.0);
        let link_bytes = samples[0].exchanges * samples[0].exchange_bytes / degree.max(1.0);
        let copying_ms = link_bytes / config.halo_bytes_per_ms;
        let mean_bytes =
            items.iter().map(|item| item.bytes as f64).sum::<f64>() / ranks.len() as f64;
        let checkpoint_share = now.checkpoint_share;
        let (period_ms, config) = (target_ms.max(longest_ms + delay_ms), config.clone());
        let problem = Self {
            graph,
            items,
            ranks,
            scenarios,
            levels,
            target_ms,
            delay_ms,
            plain_link_ms,
            copying_ms,
            period_ms,
            mean_bytes,
            checkpoint_share,
            config,
        };
        (longest_ms > 0.0).then_some(problem)
    }

    /// The same ranks with partitions that all cost the mean, for a placement that must not depend
    /// on where the load is now.
    pub(super) fn flattened(&self) -> Self {
        let cost: Cost = std::array::from_fn(|s| mean(self.items.iter().map(|item| item.cost[s])));
        let mut flat = self.clone();
        flat.items
            .iter_mut()
            .for_each(|item| (item.cost, item.total_ms) = (cost, cost.iter().sum()));
        flat
    }

    /// How far the pattern of costs has moved between the survey of this `age` and the newest, as a share of
    /// its own depth. Only changes that neighbours on different ranks share count, since noise in
    /// tasks and machines is independent across such links.
    pub fn drift(&self, age: usize) -> f64 {
        let pattern = |scenario: &Scenario| {
            let totals: Vec<f64> = scenario.costs.iter().map(|cost| cost.iter().sum()).collect();
            let centre = mean(totals.iter().copied());
            let depth = mean(totals.iter().map(|ms| (ms - centre).powi(2))).sqrt();
            Vec::from_iter(totals.iter().map(|ms| (ms - centre) / depth.max(f64::MIN_POSITIVE)))
        };
        let [new, old] = [0, age].map(|age| pattern(&self.scenarios[age]));
        let shared = |(a, b): (usize, usize)| (new[a] - old[a]) * (new[b] - old[b]);
        let products: Vec<_> = self.cut(&self.homes()).filter(|(a, b)| a < b).map(shared).collect();
        let squares = mean(products.iter().map(|product| product * product));
        let standard_error = (squares / products.len().max(1) as f64).sqrt();
        let covariance = mean(products);
        if covariance > SIGNIFICANCE * standard_error { covariance.sqrt() } else { 0.0 }
    }

    /// Where the partitions are now.
    pub(super) fn homes(&self) -> Vec<usize> {
        self.items.iter().map(|item| item.home).collect()
    }

    /// The time that a rank needs for an iteration, given its load in each stage and its count of
    /// long partitions. It waits for the other ranks in a stage of which it has less than its share.
    pub(super) fn rank_ms(&self, rank: usize, load: &Cost, long: f64) -> f64 {
        let cores = self.ranks[rank].cores;
        let [room, full] = CROWDED_SHARES.map(|share| (share * cores).ceil());
        let crowding = ((long - room) / (full - room)).max(0.0);
        let staged: f64 = load.iter().zip(&self.levels).map(|(load, level)| load.max(*level)).sum();
        staged.max(self.target_ms * (1.0 + self.config.crowding_delay * crowding.min(2.0)))
    }

    /// The share by which a rank with this many bytes slows the job, since a checkpoint takes as
    /// long as the fullest rank needs.
    pub(super) fn saving_excess(&self, bytes: u64) -> f64 {
        self.checkpoint_share * (bytes as f64 / self.mean_bytes.max(1.0) - 1.0).max(0.0)
    }

    /// How far a partition whose tasks take `chain_ms` counts as long, from 0 to 1. Such a partition
    /// has little time to wait for a core.
    pub(super) fn length(&self, chain_ms: f64) -> f64 {
        let [short, long] = LONG_SHARES;
        ((chain_ms / self.period_ms - short) / (long - short)).clamp(0.0, 1.0)
    }

    /// The core time that a cut link between two vertices takes in an iteration, at each end.
    pub(super) fn link_ms(&self, a: usize, b: usize) -> f64 {
        let busy_ms = self.items[a].total_ms.midpoint(self.items[b].total_ms) + self.delay_ms;
        let tightness = (busy_ms / self.period_ms).min(1.0).powi(6);
        let surcharge = 1.0 + self.config.tight_link_surcharge * tightness;
        self.plain_link_ms * surcharge + self.copying_ms
    }

    /// The core time that each of a rank's peers takes in an iteration.
    pub(super) fn peer_ms(&self) -> f64 {
        self.delay_ms * self.config.peer_time_per_delay
    }

    /// The mean time of an iteration over the surveys, under the placement `owners`.
    ///
    /// A placement that was `fitted` to the surveys' mean suits them better than it will suit the
    /// future. Their deviations from the mean are widened to make up for that, which is also what
    /// makes a scattered placement win when costs keep changing.
    pub(super) fn predict_ms(&self, owners: &[usize], fitted: bool) -> f64 {
        let is_present = self.items.iter().zip(owners).all(|(item, &owner)| item.home == owner);
        let count = self.scenarios.len() as f64;
        let widening = if fitted { ((count + 1.0) / (count - 1.0).max(1.0)).sqrt() } else { 1.0 };
        let widen = |mean: f64, value: f64| (mean + (value - mean) * widening).max(0.0);
        let scenario_ms = |scenario: &Scenario| {
            let mut loads = vec![(Cost::default(), 0.0); self.ranks.len()];
            let mut chains = Vec::with_capacity(owners.len());
            for ((item, cost), &owner) in self.items.iter().zip(&scenario.costs).zip(owners) {
                let (rank, slowness) = (&self.ranks[owner], scenario.slowness[owner]);
                // Time that may have been stolen would not follow the partition if it moved.
                let certainty = if is_present { rank.certainty } else { 1.0 };
                for (stage, load) in loads[owner].0.iter_mut().enumerate() {
                    let (usual, seen) = (item.cost[stage] * rank.slowness, cost[stage] * slowness);
                    *load += certainty * widen(usual, seen) / rank.cores;
                }
                loads[owner].1 += self.length(item.total_ms * rank.slowness);
                chains.push(cost.iter().sum::<f64>() * slowness * certainty);
            }
            let times =
                loads.iter().enumerate().map(|(r, (load, long))| self.rank_ms(r, load, *long));
            let cores_ms = times.fold(self.target_ms, f64::max);
            let path_ms = self.critical_path_ms(owners, &chains);
            (cores_ms.powf(SMOOTHNESS) + path_ms.powf(SMOOTHNESS)).powf(1.0 / SMOOTHNESS)
        };
        let mut bytes = vec![0; self.ranks.len()];
        self.items.iter().zip(owners).for_each(|(item, &owner)| bytes[owner] += item.bytes);
        let saving = self.saving_excess(bytes.into_iter().max().unwrap_or(0));
        (mean(self.scenarios.iter().map(scenario_ms)) + self.traffic_ms(owners)) * (1.0 + saving)
    }

    /// The bound on an iteration with any number of cores: a partition's tasks run one after
    /// another, and two neighbours on different ranks also wait for each other's halos. A
    /// typical halo takes about half of the delay that prices are set by.
    fn critical_path_ms(&self, owners: &[usize], chains: &[f64]) -> f64 {
        let across = |(a, b): (usize, usize)| chains[a].midpoint(chains[b]) + self.delay_ms / 2.0;
        self.cut(owners).map(across).chain(chains.iter().copied()).fold(0.0, f64::max)
    }

    /// The time that an average core spends on sending and receiving halos.
    fn traffic_ms(&self, owners: &[usize]) -> f64 {
        let links_ms: f64 = self.cut(owners).map(|(a, b)| self.link_ms(a, b)).sum();
        let peers = BTreeSet::from_iter(self.cut(owners).map(|(a, b)| (owners[a], owners[b])));
        let cores: f64 = self.ranks.iter().map(|rank| rank.cores).sum();
        (links_ms + peers.len() as f64 * self.peer_ms()) / cores
    }

    /// The links between ranks, once from each end.
    fn cut(&self, owners: &[usize]) -> impl Iterator<Item = (usize, usize)> {
        let links = (0..owners.len()).flat_map(|a| self.graph.neighbours(a).map(move |b| (a, b)));
        links.filter(|&(a, b)| owners[a] != owners[b])
    }
}

/// One scenario for each recent survey. Machines are taken to be as the last two found them.
fn scenarios(
    costs: &Costs,
    partitions: &[PartitionId],
    ranks: &[RankId],
    config: &Config,
) -> Vec<Scenario> {
    let samples = costs.recent(config);
    let stages = if config.balances_stages { costliest_stages(&samples[0]) } else { Vec::new() };
    let cost_in = |sample: &Sample, partition| {
        let seen = sample.partitions.get(partition)?;
        let mut cost = Cost::default();
        for (stage, ms) in &seen.stages_ms {
            stages.iter().position(|other| other == stage).inspect(|&at| cost[at] = *ms);
        }
        cost[STAGES - 1] = (seen.total_ms - cost.iter().sum::<f64>()).max(0.0);
        Some(cost.map(|ms| ms / sample.slowness(seen.rank)))
    };
    let known: Vec<_> = partitions.iter().filter_map(|p| cost_in(&samples[0], p)).collect();
    let unknown: Cost = std::array::from_fn(|stage| mean(known.iter().map(|cost| cost[stage])));
    let scenario = |(age, sample): (usize, &Sample)| {
        let cost = |p| [sample].into_iter().chain(samples).find_map(|s| cost_in(s, p));
        let slowness = |&rank| {
            let sample = Some(&samples[age % 2]).filter(|sample| sample.ranks.contains_key(&rank));
            costs.slowness(sample.unwrap_or(&samples[0]), rank, config)
        };
        Scenario {
            costs: partitions.iter().map(|p| cost(p).unwrap_or(unknown)).collect(),
            slowness: ranks.iter().map(slowness).collect(),
        }
    };
    samples.iter().enumerate().map(scenario).collect()
}

/// The stages to balance separately.
fn costliest_stages(sample: &Sample) -> Vec<Stage> {
    let mut totals = BTreeMap::<_, f64>::new();
    for &(stage, ms) in sample.partitions.values().flat_map(|seen| &seen.stages_ms) {
        *totals.entry(stage).or_default() += ms;
    }
    let mut totals = Vec::from_iter(totals);
    totals.sort_by(|a, b| b.1.total_cmp(&a.1));
    totals.into_iter().take(STAGES - 1).map(|(stage, _)| stage).collect()
}
