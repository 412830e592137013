//! Finds the machines that do more harm than good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_protocol::MachineName;

use super::links::BrokenLinks;
use super::probation::Probations;
use super::stutter::StutterDetector;
use super::tolerances::Tolerances;
use super::{Proposal, Scene};
use crate::State;
use crate::state::{Op, Quarantine, QuarantineEnd};

/// A machine that has caused this many rollbacks is flapping.
const STRIKES_MAX: usize = 3;

/// One rollback, and who had a part in it.
pub(super) struct Incident {
    pub at_ms: u64,
    /// The machines whose workers were lost, or could not do their part.
    pub culprits: BTreeSet<MachineName>,
    /// Those of them that could not read the checkpoint. Finding that out can take 20 s, so
    /// they get one chance fewer.
    pub unrestored: BTreeSet<MachineName>,
    /// The broken links between machines that were both alive, from the one that complained.
    pub links: BTreeSet<(MachineName, MachineName)>,
}

/// What a rollback does about machines.
#[derive(Default)]
pub(super) struct MachineActions {
    /// Those to keep out, and why.
    pub unfit: BTreeMap<MachineName, String>,
    /// Which of those are kept out for their links, and where those links lead.
    cut_off: BTreeMap<MachineName, Vec<MachineName>>,
    /// Those that were, and that now seem to be on the better side.
    cleared: BTreeSet<MachineName>,
}

pub(super) struct Health {
    tolerances: Tolerances,
    incidents: VecDeque<Incident>,
    /// The machines that this leader keeps out for their links.
    cut_off: BTreeSet<MachineName>,
    pub stutter: StutterDetector,
    pub probations: Probations,
    /// The latest eviction or readmission, and when to consider the next.
    pub proposal: Proposal,
    pub next_review_ms: u64,
}

impl Health {
    pub fn new(tolerances: Tolerances) -> Self {
        let (incidents, cut_off, proposal, next_review_ms) = Default::default();
        let (stutter, probations) = (StutterDetector::new(tolerances), Probations::new(tolerances));
        Self { tolerances, incidents, cut_off, stutter, probations, proposal, next_review_ms }
    }

    /// Forgets those of a machine's broken links that have been seen to work again.
    pub fn on_readmitted(&mut self, machine: &MachineName, now_ms: u64) {
        self.cut_off.remove(machine);
        for incident in &mut self.incidents {
            incident.links.retain(|(from, to)| !self.probations.link_works(from, to, now_ms));
        }
    }

    /// The machines to keep out, counting this incident too, and why. At most `room` are kept out
    /// for flapping: if more fail than that, the machines are not the cause.
    pub fn judge(&self, latest: &Incident, room: usize, state: &State) -> MachineActions {
        let recent = self
            .incidents
            .iter()
            .filter(|past| past.at_ms + self.tolerances.incident_memory_ms > latest.at_ms);
        let recent: Vec<_> = recent.chain([latest]).collect();
        let mut unfit = BTreeMap::new();
        for machine in &latest.culprits {
            let strikes = recent.iter().filter(|each| each.culprits.contains(machine)).count();
            let chances = STRIKES_MAX - usize::from(latest.unrestored.contains(machine));
            if strikes >= chances && unfit.len() < room {
                unfit.insert(
                    machine.clone(),
                    format!("it caused {strikes} rollbacks in a short time"),
                );
            }
        }
        let mut verdict = MachineActions { unfit, ..MachineActions::default() };
        let links = BrokenLinks::around_latest(recent.iter().map(|incident| &incident.links))
            .with_leaving(|machine| state.is_drained(machine));
        let cover = links.cover();
        // A drained machine is never in `cut_off`. Once dropped, it is in no later incident.
        let is_in_latest = |m: &MachineName| latest.links.iter().any(|(a, b)| a == m || b == m);
        let is_out = |m| self.cut_off.contains(m) || (state.is_drained(m) && !is_in_latest(m));
        let (known, new): (Vec<_>, Vec<_>) = cover.iter().partition(|m| is_out(**m));
        // The count at most doubles, so a passing fault of the whole network costs one machine.
        for &machine in new.into_iter().take(known.len() + 1) {
            let others = super::list(links.others(machine));
            verdict.unfit.insert(machine.clone(), format!("its links to {others} are broken"));
            let peers = links.others(machine).iter().map(|&peer| peer.clone());
            verdict.cut_off.insert(machine.clone(), peers.collect());
        }
        let is_cleared = |machine: &&MachineName| links.touch(machine) && !cover.contains(machine);
        verdict.cleared = self.cut_off.iter().filter(is_cleared).cloned().collect();
        verdict
    }
}

impl Scene<'_> {
    /// Records an incident, and carries out the verdict. A machine that flapped starts afresh
    /// afterwards. Broken links are remembered, since they tell on the machines at both ends.
    pub fn record(&mut self, incident: Incident, verdict: MachineActions) {
        let MachineActions { unfit, mut cut_off, cleared } = verdict;
        // A drained machine stays drained, so no probation of it would ever end.
        cut_off.retain(|machine, _| !self.state.is_drained(machine));
        self.health.cut_off.extend(cut_off.keys().cloned());
        for machine in cleared {
            self.health.cut_off.remove(&machine);
            let reason = "the machines that it could not reach seem to be at fault".into();
            self.out.propose(Op::Readmit { machine, reason });
        }
        let Tolerances { incident_memory_ms, quarantine_ms, .. } = self.health.tolerances;
        let incidents = &mut self.health.incidents;
        incidents.retain(|past| past.at_ms + incident_memory_ms > incident.at_ms);
        incidents.push_back(incident);
        for (machine, reason) in unfit {
            incidents.iter_mut().for_each(|past| _ = past.culprits.remove(&machine));
            let until = match cut_off.remove(&machine) {
                Some(peers) => {
                    if let [peer] = &peers[..] {
                        self.health.probations.share_repeats(&machine, peer);
                    }
                    let healthy_ms = self.health.probations.begin(&machine, self.now_ms);
                    QuarantineEnd::Probation { healthy_ms, peers }
                }
                None => QuarantineEnd::Time { wall_ms: self.out.wall_ms + quarantine_ms },
            };
            self.out.propose(Op::Quarantine(machine, Quarantine { reason, until }));
        }
    }

    /// No checkpoint can be saved while this machine has work, so that is moved off it, unless too
    /// few would be left.
    pub fn leave_out_cut_off(&mut self, machine: MachineName) {
        let excluded = &self.state.excluded;
        if !excluded.contains_key(&machine) && self.registry.node_conns().len() > excluded.len() + 3
        {
            let reason = "its checkpoints reach no other machine's store".into();
            let wall_ms = self.out.wall_ms + self.health.tolerances.quarantine_ms;
            let until = QuarantineEnd::Time { wall_ms };
            self.out.propose(Op::Quarantine(machine, Quarantine { reason, until }));
        }
    }
}
