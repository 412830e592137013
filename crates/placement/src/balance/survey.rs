//! Asks some members what their partitions cost.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{PartitionId, Structure};

use super::model::{Bin, Item, Model};
use super::{Cost, Lore, Reading, Record};
use crate::graph::{Graph, neighbours};
use crate::{MemberId, Placement};

/// Members with more load than this are asked, since they may have to shed some.
const BUSY: f64 = 1.01;
/// The idlest are asked until they and the busy ones together have no more load than this.
const POOL_LOAD_MAX: f64 = 1.002;
/// At least this many of them are, to give the search a choice.
const IDLE_MEMBERS_MIN: usize = 32;
/// About how many iterations a member's answer averages over.
const ANSWER_ITERATIONS: f64 = 8.0;
/// About how many iterations lie between what an answer describes and the patch that it leads to.
/// The patch is aimed beyond that, at the middle of a life as long as that of the one before.
const LAG_ITERATIONS: f64 = 24.0;

/// The members worth asking: the busy ones, their neighbours, and enough idle ones to relieve them.
/// So one slow machine in a large job costs a small survey.
pub(super) fn choose(
    reading: &Reading,
    placement: &Placement,
    structure: &Structure,
) -> BTreeSet<MemberId> {
    let (busy, mut idle): (Vec<_>, Vec<_>) = reading.loads.iter().partition(|(_, l)| **l > BUSY);
    let partitions = busy.iter().flat_map(|(member, _)| placement.partitions(**member));
    let nearby = partitions.flat_map(|&partition| neighbours(structure, partition));
    let mut chosen: BTreeSet<_> = nearby.filter_map(|p| placement.owner(p)).collect();
    chosen.extend(busy.iter().map(|(member, _)| **member));
    let excess = |member| {
        (reading.loads[&member] - POOL_LOAD_MAX) * placement.capacity(member).weight() as f64
    };
    let mut unplaced: f64 = chosen.iter().map(|&member| excess(member)).sum();
    idle.sort_by(|a, b| a.1.total_cmp(b.1));
    for (rank, (&member, _)) in idle.into_iter().enumerate() {
        if (unplaced > 0.0 || rank < IDLE_MEMBERS_MIN) && chosen.insert(member) {
            unplaced += excess(member);
        }
    }
    chosen
}

/// The answers so far.
pub(super) struct Survey {
    pub asked_at_ms: u64,
    reading: Reading,
    awaited: BTreeSet<MemberId>,
    answers: BTreeMap<MemberId, Vec<Cost>>,
    machines: BTreeMap<MemberId, String>,
}

impl Survey {
    pub fn new(asked_at_ms: u64, reading: Reading, members: &BTreeSet<MemberId>) -> Self {
        let (answers, machines) = Default::default();
        Self { asked_at_ms, reading, awaited: members.clone(), answers, machines }
    }

    pub fn on_loads(&mut self, member: MemberId, machine: &str, costs: Vec<Cost>) {
        if self.awaited.remove(&member) {
            self.answers.insert(member, costs);
            self.machines.insert(member, machine.into());
        }
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Learns from the answers, and sets up the search.
    pub fn model(
        self,
        now_ms: u64,
        lore: &mut Lore,
        placement: &Placement,
        structure: &Structure,
    ) -> (Reading, Model) {
        let members: Vec<_> = self.answers.keys().copied().collect();
        let (items, mean_ns) = self.items(&members, &lore.record, placement);
        let graph = Graph::new(structure, items.keys().copied().collect());
        let mut items: Vec<_> = items.into_values().collect();

        let machines = self.machines();
        let slowness: Vec<_> = members.iter().map(|&m| lore.speeds.slowness(m)).collect();
        let mut spells = lore.baseline.slowings(&graph, &items, &slowness, &machines);
        for (&member, slowing) in members.iter().zip(&mut spells) {
            if *slowing > 1.0 && !lore.episodes.may_pass(now_ms, member, *slowing) {
                lore.speeds.on_slowing(now_ms, member, std::mem::replace(slowing, 1.0));
            }
        }
        let worst = spells.iter().map(|slowing| 1.0 - 1.0 / slowing).fold(0.0, f64::max);
        lore.is_waiting = worst > 0.0;
        lore.record.on_spell(now_ms, worst);
        let work_ns = |items: &[Item]| items.iter().map(|item| item.ns).sum::<f64>();
        let mean_share = mean_ns / work_ns(&items).max(1.0);
        items.iter_mut().for_each(|item| item.ns /= spells[item.home]);
        let mean_ns = mean_share * work_ns(&items);

        let speeds = &mut lore.speeds;
        speeds.learn(now_ms, &graph, &items, &members, placement);
        items.iter_mut().for_each(|item| item.ns /= speeds.slowness(members[item.home]));
        lore.baseline.update(&graph, &items, |partition| placement.owner(partition).is_some());
        let age_ms = lore.record.patched_at_ms.map_or(0, |at_ms| now_ms.saturating_sub(at_ms));
        let ahead_ms = LAG_ITERATIONS * self.reading.iteration_ms + age_ms as f64 / 2.0;
        lore.drift.project(now_ms, ahead_ms, &graph, &mut items);
        let bins = members
            .iter()
            .zip(machines)
            .map(|(&m, machine)| Bin::new(m, machine, placement.capacity(m), speeds.slowness(m)));
        let is_everyone = members.len() == placement.members.len();
        let mut model =
            Model::new(graph, items, bins.collect(), if is_everyone { 0.0 } else { mean_ns });
        model.trail.wants_returns = speeds.has_recovery;
        (self.reading, model)
    }

    /// For each bin, the first bin on its machine.
    fn machines(&self) -> Vec<usize> {
        let mut firsts = BTreeMap::new();
        let first = |(bin, name)| *firsts.entry(name).or_insert(bin);
        self.machines.values().enumerate().map(first).collect()
    }

    /// The partitions with their times as measured, and the whole job's mean load.
    fn items(
        &self,
        members: &[MemberId],
        record: &Record,
        placement: &Placement,
    ) -> (BTreeMap<PartitionId, Item>, f64) {
        let (mut items, mut totals_ns) = (BTreeMap::new(), vec![0.0; members.len()]);
        for (home, (&member, costs)) in self.answers.iter().enumerate() {
            for cost in costs.iter().filter(|c| placement.owner(c.partition) == Some(member)) {
                let (ns, bytes) = (cost.iteration_ns.max(1) as f64, cost.state_bytes);
                let origin = record.origin(cost.partition);
                let origin = origin.and_then(|origin| members.binary_search(&origin).ok());
                items.insert(cost.partition, Item { ns, bytes, home, origin });
                totals_ns[home] += ns;
            }
        }
        // Reports and answers measure a member's total at different times, so a blend is steadier.
        let trust =
            self.reading.iterations as f64 / (self.reading.iterations as f64 + ANSWER_ITERATIONS);
        let reported = |m: MemberId| self.reading.loads[&m] * placement.capacity(m).weight() as f64;
        let all_reported: f64 = members.iter().map(|&member| reported(member)).sum();
        let mean_ns = totals_ns.iter().sum::<f64>() / all_reported.max(f64::MIN_POSITIVE);
        for Item { ns, home, .. } in items.values_mut() {
            *ns *= 1.0 - trust + trust * reported(members[*home]) * mean_ns / totals_ns[*home];
        }
        (items, mean_ns)
    }
}
