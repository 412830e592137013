//! Separates the speed of a machine from the cost of its partitions.
//!
//! A task's time is its partition's cost times its rank's slowness, so one survey cannot tell them
//! apart, and every rank starts with a slowness of 1. Two surveys can. If all the partitions that
//! stayed on a rank changed by one factor, and their neighbours elsewhere did not, its slowness did.
//! If all the partitions that moved to or
//! from a rank changed by one factor, its slowness was misjudged all along. Before any has moved,
//! one large step in cost all along a rank's border suggests the same.
//!
//! These are estimates for planning, which the next move corrects. They are never shown to users.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{PartitionId, Structure};
use stencil_placement::neighbours;
use stencil_protocol::RankId;

use super::Sample;
use crate::{Config, Situation, mean, quantile};

/// If fewer than this share of the ranks change uniformly, the job's own costs are changing, and
/// nothing can be learnt about machines.
const UNIFORM_RANKS_MIN: f64 = 0.75;
/// One partition's change of cost is no evidence about a machine.
const WITNESSES_MIN: usize = 2;
const SLOWNESS_MAX: f64 = 100.0;

/// Neighbours' costs differ anyway, so a step at a border must be this many times the agreement.
const BORDER_STEP_MIN: f64 = 2.0;

/// Two task times on different ranks, which are expected to reflect the same cost.
struct Comparison {
    from: RankId,
    to: RankId,
    /// The logarithm of their ratio, less what the ranks' slownesses explain.
    surprise: f64,
}

/// Sets the slownesses in the newest of `samples`, and corrects them in the older ones.
pub(super) fn infer(samples: &mut [Sample], now: &Situation, config: &Config) {
    compare_surveys(samples, now, config);
    if config.infers_speed_from_borders {
        let borders = compare_neighbours(&samples[0], now.structure);
        correct(samples, borders, |steps| common_step(steps, BORDER_STEP_MIN * config.agreement));
    }
}

fn compare_neighbours(sample: &Sample, structure: &Structure) -> Vec<Comparison> {
    let mut comparisons = Vec::new();
    for (&partition, near) in &sample.partitions {
        let others = neighbours(structure, partition).filter_map(|p| sample.partitions.get(&p));
        comparisons.extend(others.filter(|far| far.rank > near.rank).map(|far| {
            let [from, to] = [near, far].map(|seen| seen.total_ms / sample.slowness(seen.rank));
            Comparison { from: near.rank, to: far.rank, surprise: (to / from).ln() }
        }));
    }
    comparisons
}

fn compare_surveys(samples: &mut [Sample], now: &Situation, config: &Config) {
    let [new, old, ..] = samples else { return };
    let (mut stayed, mut moved) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Vec::new());
    for (&partition, after) in &new.partitions {
        let Some(before) = old.partitions.get(&partition) else { continue };
        let change = (after.total_ms / before.total_ms).ln();
        if before.rank == after.rank {
            stayed.entry(after.rank).or_default().insert(partition, change);
        } else {
            moved.push(Comparison { from: before.rank, to: after.rank, surprise: change });
        }
    }
    let uniform = uniform_changes(&stayed, now, config);
    let is_steady = uniform.len() as f64 >= UNIFORM_RANKS_MIN * stayed.len() as f64;
    // A change on most ranks is a change in the job's work.
    let common = quantile(uniform.values().copied(), 0.5).unwrap_or(0.0);
    let occupied = BTreeSet::from_iter(new.partitions.values().map(|seen| seen.rank));
    // An empty rank cannot show that it has recovered, so it is gradually assumed to have.
    let memory = 0.5_f64.powf((new.time_ms - old.time_ms) / config.slowness_half_life_ms);
    for (rank, machine) in &mut new.ranks {
        let change = uniform.get(rank).map_or(0.0, |change| change - common);
        machine.slowness = match occupied.contains(rank) {
            true => bounded(old.slowness(*rank) * change.exp()),
            false => old.slowness(*rank).powf(memory),
        };
    }
    if !is_steady {
        let machines = samples.iter_mut().flat_map(|sample| &mut sample.ranks);
        let machines = machines.filter(|(rank, _)| occupied.contains(rank));
        return machines.for_each(|(_, machine)| machine.slowness = 1.0);
    }
    let is_informative = |rank| uniform.contains_key(&rank) || !stayed.contains_key(&rank);
    moved.retain(|migration| is_informative(migration.from) && is_informative(migration.to));
    for migration in &mut moved {
        let expected = new.slowness(migration.to) / old.slowness(migration.from);
        migration.surprise -= common + expected.ln();
    }
    let is_large = |error: &f64| error.abs() > config.agreement / 2.0;
    correct(samples, moved, |errors| consensus(errors, config).filter(is_large));
}

/// The logarithm of the factor by which each rank's tasks changed, if that can be put down to its
/// machine. `stayed` has the same for each partition that has not moved.
fn uniform_changes(
    stayed: &BTreeMap<RankId, BTreeMap<PartitionId, f64>>,
    now: &Situation,
    config: &Config,
) -> BTreeMap<RankId, f64> {
    let machine = |rank| now.placement.contains(rank).then(|| now.placement.capacity(rank).machine);
    let own =
        |changes: &BTreeMap<_, f64>| consensus(&Vec::from_iter(changes.values().copied()), config);
    let owns =
        BTreeMap::from_iter(stayed.iter().filter_map(|(&rank, all)| Some((rank, own(all)?))));
    let common = quantile(owns.values().copied(), 0.5).unwrap_or(0.0);
    let is_its_own = |(rank, change): &(RankId, f64)| {
        let (changes, deviation) = (&stayed[rank], change - common);
        let across = changes.keys().flat_map(|&p| neighbours(now.structure, p)).filter_map(|p| {
            let owner = now.placement.owner(p).filter(|&owner| machine(owner) != machine(*rank))?;
            Some(stayed.get(&owner)?.get(&p)? - common)
        });
        let is_shared = mean(across) / deviation > 0.5;
        deviation.abs() < config.agreement / 4.0 || (changes.len() >= WITNESSES_MIN && !is_shared)
    };
    owns.into_iter().filter(is_its_own).collect()
}

/// Corrects the slowness of each rank in whose comparisons `estimate` finds an error.
/// Only differences between ranks can be seen, so those with the most comparisons are blamed first.
fn correct(
    samples: &mut [Sample],
    mut all: Vec<Comparison>,
    estimate: impl Fn(&[f64]) -> Option<f64>,
) {
    let mut witnesses = BTreeMap::<_, Vec<_>>::new();
    for (index, comparison) in all.iter().enumerate() {
        witnesses.entry(comparison.to).or_default().push((index, 1.0));
        witnesses.entry(comparison.from).or_default().push((index, -1.0));
    }
    let mut witnesses = Vec::from_iter(witnesses);
    witnesses.retain(|(_, own)| own.len() >= WITNESSES_MIN);
    witnesses.sort_by_key(|(_, own)| std::cmp::Reverse(own.len()));
    for (rank, own) in witnesses {
        let errors: Vec<_> = own.iter().map(|&(at, sign)| sign * all[at].surprise).collect();
        let Some(error) = estimate(&errors) else {
            continue;
        };
        own.iter().for_each(|&(at, sign)| all[at].surprise -= sign * error);
        let machines = samples.iter_mut().filter_map(|sample| sample.ranks.get_mut(&rank));
        machines.for_each(|machine| machine.slowness = bounded(machine.slowness * error.exp()));
    }
}

/// The median of some logarithms, if nearly all of them agree with it.
fn consensus(values: &[f64], config: &Config) -> Option<f64> {
    let at = |share| quantile(values.iter().copied(), share);
    let (low, median, high) = (at(0.1)?, at(0.5)?, at(0.9)?);
    (high - low <= config.agreement * (1.0 + median.abs())).then_some(median)
}

/// The median of some logarithms, if nearly all of them are beyond `least` on the same side.
fn common_step(values: &[f64], least: f64) -> Option<f64> {
    let at = |share| quantile(values.iter().copied(), share);
    (at(0.1)? > least || at(0.9)? < -least).then_some(at(0.5)?)
}

fn bounded(slowness: f64) -> f64 {
    slowness.clamp(1.0 / SLOWNESS_MAX, SLOWNESS_MAX)
}
