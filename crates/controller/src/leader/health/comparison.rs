//! Finds which end of a stalling link is at fault, by testing each one's links to other machines
//! (`journal/bugs/wrong-end-of-a-stalling-link.md`).

use std::collections::BTreeSet;

use stencil_protocol::MachineName;
use stencil_protocol::worker::{ToWorker, WorkerInfo};

use super::{Health, Review};
use crate::leader::{Output, Registry};

/// There is one round in each review. So many span one of a worker's windows, and so an outage.
const ROUNDS_MAX: usize = 12;
/// An end is at fault once it has failed this many more rounds than the other.
const LEAD_MIN: usize = 3;

/// A machine whose links keep stalling.
pub(super) struct Suspect {
    pub machine: MachineName,
    /// Where those links lead.
    pub peers: BTreeSet<MachineName>,
    /// The share of the time for which the worst of them stalls.
    pub lost: f64,
}

/// In each round, both ends test their links to the same third machine, whose own faults so cancel out.
pub(super) struct Comparison {
    ends: [MachineName; 2],
    /// The share of the time for which the link between them stalls.
    lost: f64,
    rounds: usize,
    /// The third machine of the round that is under way, and when that began.
    current: Option<(MachineName, u64)>,
    /// For each end, the third machine of each round that only it has failed.
    failures: [Vec<MachineName>; 2],
}

impl Comparison {
    pub fn new(ends: [MachineName; 2], lost: f64) -> Self {
        Self { ends, lost, rounds: 0, current: None, failures: Default::default() }
    }

    /// Keeps the worst report of its link, since the first ones understate the loss.
    pub fn on_link_stalls(&mut self, from: &MachineName, to: &MachineName, lost: f64) {
        if self.ends.contains(from) && self.ends.contains(to) {
            self.lost = self.lost.max(lost);
        }
    }
}

impl Health {
    /// Takes the comparison one round further, which may end it.
    pub(super) fn compare_ends(
        &mut self,
        Review { registry, now, .. }: Review,
        out: &mut Output,
    ) -> Option<Suspect> {
        let Comparison { ends, rounds, current, failures, .. } = self.comparison.as_mut()?;
        if let Some((third, began_ms)) = current.take() {
            let works = |from: &MachineName, to: &MachineName| {
                self.tested_links.get(&(from.clone(), to.clone())) >= Some(&began_ms)
            };
            let passed = ends.each_ref().map(|end| works(end, &third) && works(&third, end));
            if passed[0] != passed[1] {
                failures[usize::from(passed[0])].push(third);
            }
        }
        let faulty = (0..2).find(|&end| failures[end].len() >= failures[1 - end].len() + LEAD_MIN);
        let others = registry.worker_machines().filter(|it| !ends.contains(it));
        let others = Vec::from_iter(others.filter_map(|it| registry.usable_on(it)));
        if faulty.is_none() && *rounds < ROUNDS_MAX && !others.is_empty() {
            let third = others[*rounds % others.len()];
            for end in ends.iter().filter_map(|end| registry.usable_on(end)) {
                test_both_ways(end, third, registry, out);
            }
            (*rounds, *current) = (*rounds + 1, Some((third.name.machine.clone(), now.ms)));
            return None;
        }
        let Comparison { ends, lost, failures, .. } = self.comparison.take()?;
        // If the ends are alike, the fault is in the link itself, and either will do.
        let blamed = faulty.unwrap_or(0);
        let peers = faulty.iter().flat_map(|&end| &failures[end]).chain([&ends[1 - blamed]]);
        Some(Suspect { machine: ends[blamed].clone(), peers: peers.cloned().collect(), lost })
    }
}

/// Has each of two workers test its link to the other.
pub(super) fn test_both_ways(
    one: &WorkerInfo,
    other: &WorkerInfo,
    registry: &Registry,
    out: &mut Output,
) {
    registry.tell_worker(out, one, ToWorker::TestLink { address: other.address });
    registry.tell_worker(out, other, ToWorker::TestLink { address: one.address });
}
