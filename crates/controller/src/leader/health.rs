//! Finds the machines that do more harm than good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_protocol::MachineName;

use super::{Leader, Proposal, Scene};
use crate::State;
use crate::state::{Exclusion, Op};

/// How long a fault is held against a machine.
const MEMORY_MS: u64 = 300_000;
const QUARANTINE_MS: u64 = 120_000;
/// A machine that has caused this many rollbacks is flapping.
const STRIKES_MAX: usize = 3;
/// A link that breaks in this many attempts will go on breaking.
const BREAKS_MAX: usize = 2;

/// One rollback, and who had a part in it.
pub(super) struct Incident {
    pub at_ms: u64,
    /// The machines whose workers were lost, or could not do their part.
    pub culprits: BTreeSet<MachineName>,
    /// The broken links between machines that were both alive, from the one that complained.
    pub links: BTreeSet<(MachineName, MachineName)>,
}

#[derive(Default)]
pub(super) struct Health {
    incidents: VecDeque<Incident>,
    pardoning: Proposal,
}

impl Health {
    /// The machines to keep out, counting this incident too, and why. At most `room` are kept out
    /// for flapping: if more fail than that, the machines are not the cause.
    pub fn unfit(&self, latest: &Incident, room: usize) -> BTreeMap<MachineName, String> {
        let recent = self.incidents.iter().filter(|past| past.at_ms + MEMORY_MS > latest.at_ms);
        let recent: Vec<_> = recent.chain([latest]).collect();
        let mut unfit = BTreeMap::new();
        for machine in &latest.culprits {
            let strikes = recent.iter().filter(|each| each.culprits.contains(machine)).count();
            if strikes >= STRIKES_MAX && unfit.len() < room {
                unfit.insert(
                    machine.clone(),
                    format!("it caused {strikes} rollbacks in a short time"),
                );
            }
        }
        let mut ends = BTreeMap::<_, (BTreeSet<_>, BTreeSet<_>, usize)>::new();
        for (index, incident) in recent.iter().enumerate() {
            for (from, to) in &incident.links {
                for (end, other) in [(from, to), (to, from)] {
                    let (others, incidents, accusations) = ends.entry(end).or_default();
                    others.insert(other);
                    incidents.insert(index);
                    *accusations += usize::from(end == to);
                }
            }
        }
        // The one in the most broken pairs; of two, the one that cannot be reached.
        let repeats = ends.into_iter().filter(|(_, (_, incidents, _))| {
            incidents.len() >= BREAKS_MAX && incidents.contains(&(recent.len() - 1))
        });
        if let Some((machine, (others, ..))) = repeats.max_by_key(|(_, end)| (end.0.len(), end.2)) {
            let others = super::list(others);
            unfit.insert(machine.clone(), format!("its links to {others} keep breaking"));
        }
        unfit
    }
}

impl Scene<'_> {
    /// Records an incident, and quarantines these machines. They start afresh afterwards.
    pub fn record(&mut self, incident: Incident, unfit: BTreeMap<MachineName, String>) {
        let incidents = &mut self.health.incidents;
        incidents.retain(|past| past.at_ms + MEMORY_MS > incident.at_ms);
        incidents.push_back(incident);
        for (machine, reason) in unfit {
            for past in incidents.iter_mut() {
                past.culprits.remove(&machine);
                past.links.retain(|(from, to)| *from != machine && *to != machine);
            }
            self.out.propose(Op::Quarantine(machine, self.out.wall_ms + QUARANTINE_MS, reason));
        }
    }
}

impl Leader {
    /// Ends the quarantines that have expired, or all of them if no other worker is left.
    pub(super) fn pardon(&mut self, state: &State) {
        if state.excluded.is_empty() || !self.out.is_applied(self.health.pardoning) {
            return;
        }
        let needed = self.now_ms() > super::roster::SILENCE_MS
            && self.roster.all_usable().all(|w| state.excluded.contains_key(&w.name.machine));
        for (machine, exclusion) in &state.excluded {
            if matches!(exclusion, Exclusion::Quarantined { until_ms, .. } if needed || *until_ms <= self.out.wall_ms)
            {
                self.health.pardoning = self.out.propose(Op::Pardon(machine.clone()));
            }
        }
    }
}
