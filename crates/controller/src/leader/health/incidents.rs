//! Quarantines the machines that cause rollbacks, or that keep checkpoints from being saved.

use std::collections::BTreeMap;

use stencil_checkpoint::COPIES;
use stencil_protocol::MachineName;
use stencil_protocol::words::list;

use super::links::BrokenLinks;
use super::{Health, Incident};
use crate::State;
use crate::leader::recovery::THE_LINK_FROM;
use crate::leader::{Clock, Output, Registry};
use crate::state::{Job, Op, Quarantine, QuarantineEnd};

/// A machine that has caused this many rollbacks is flapping.
const STRIKES_MAX: usize = 3;
/// How the reason for a quarantine for broken links ends. The rollback's reason quotes it.
const ARE_BROKEN: &str = " are broken";

/// What a rollback does about machines.
#[derive(Default)]
pub struct MachineActions {
    /// The machines to quarantine, and why.
    pub unfit: BTreeMap<MachineName, String>,
    /// Those of them that are blamed for broken links, and where those links lead.
    cut_off: BTreeMap<MachineName, Vec<MachineName>>,
    /// Machines that were blamed for links earlier, and that now seem to be on the sound side.
    cleared: Vec<MachineName>,
}

impl Health {
    /// Decides which machines to quarantine, given the `latest` incident and the recent ones. At
    /// most `room` are quarantined for flapping. Nothing changes until [`Self::record`].
    pub fn judge(&self, latest: &Incident, room: usize, state: &State) -> MachineActions {
        let memory_ms = self.tolerances.incident_memory_ms;
        let recent = self.incidents.iter().filter(|past| past.at_ms + memory_ms > latest.at_ms);
        let recent: Vec<_> = recent.chain([latest]).collect();
        let mut actions = MachineActions::default();
        for machine in &latest.culprits {
            let strikes = recent.iter().filter(|each| each.culprits.contains(machine)).count();
            let chances = STRIKES_MAX - usize::from(latest.unrestored.contains(machine));
            if strikes >= chances && actions.unfit.len() < room {
                let reason = format!("it caused {strikes} rollbacks in a short time");
                actions.unfit.insert(machine.clone(), reason);
            }
        }
        let links = BrokenLinks::around_latest(recent.iter().map(|incident| &incident.links))
            .with_leaving(|machine| state.is_drained(machine));
        let cover = links.cover();
        let is_cut_off = |m| self.machines.get(m).is_some_and(|record| record.is_cut_off);
        // A drained machine is never marked as cut off. Once dropped, it is in no later incident.
        let is_in_latest = |m: &MachineName| latest.links.iter().any(|(a, b)| a == m || b == m);
        let is_out = |m| is_cut_off(m) || (state.is_drained(m) && !is_in_latest(m));
        let (known, new): (Vec<_>, Vec<_>) = cover.iter().partition(|m| is_out(**m));
        // The count at most doubles, so a passing fault of the whole network costs one machine.
        for &machine in new.into_iter().take(known.len() + 1) {
            let peers: Vec<_> = links.others(machine).iter().map(|&peer| peer.clone()).collect();
            let reason = format!("its links to {}{ARE_BROKEN}", list(&peers));
            actions.unfit.insert(machine.clone(), reason);
            actions.cut_off.insert(machine.clone(), peers);
        }
        let is_cleared = |m: &_| is_cut_off(*m) && !cover.contains(m);
        actions.cleared = links.machines().filter(is_cleared).cloned().collect();
        actions
    }

    /// Records an incident, and proposes the `actions` that were decided for it. A machine's strikes
    /// end with its quarantine. Broken links are remembered, since they are evidence about both ends.
    pub fn record(
        &mut self,
        incident: Incident,
        mut actions: MachineActions,
        state: &State,
        now: Clock,
        out: &mut Output,
    ) {
        for machine in actions.cleared {
            self.record_of(&machine).is_cut_off = false;
            let reason = "the machines that it could not reach seem to be at fault".into();
            out.propose(Op::Readmit { machine, reason });
        }
        let Incident { at_ms: now_ms, are_links_wedged, .. } = incident;
        self.incidents.retain(|past| past.at_ms + self.tolerances.incident_memory_ms > now_ms);
        self.incidents.push_back(incident);
        for (machine, reason) in actions.unfit {
            self.incidents.iter_mut().for_each(|past| _ = past.culprits.remove(&machine));
            // A drained machine stays drained, so a probation of it would never end.
            let mut until = match actions.cut_off.remove(&machine) {
                Some(peers) if !state.is_drained(&machine) => self.cut_off(&machine, peers, now_ms),
                _ => QuarantineEnd::Time { wall_ms: now.wall_ms + self.tolerances.quarantine_ms },
            };
            if are_links_wedged && let QuarantineEnd::Probation { healthy_ms, .. } = &mut until {
                *healthy_ms = self.tolerances.probation_max_ms;
            }
            self.proposal = out.propose(Op::Quarantine(machine, Quarantine { reason, until }));
        }
    }

    /// Quarantines a machine whose checkpoints reach no store, unless too few would be left. No
    /// checkpoint can be saved while it has work.
    pub fn quarantine_unreachable(
        &self,
        machine: &MachineName,
        state: &State,
        registry: &Registry,
        now: Clock,
        out: &mut Output,
    ) {
        let excluded = &state.excluded;
        let is_other = |name: &MachineName| name != machine && !excluded.contains_key(name);
        let others = registry.connected_nodes().filter(|(name, _)| is_other(name));
        if !excluded.contains_key(machine) && others.count() >= COPIES {
            let reason = "its checkpoints reach no other machine's store".into();
            let wall_ms = now.wall_ms + self.tolerances.quarantine_ms;
            let until = QuarantineEnd::Time { wall_ms };
            out.propose(Op::Quarantine(machine.clone(), Quarantine { reason, until }));
        }
    }

    /// Puts a machine on probation until its links to `peers` work again.
    pub(super) fn cut_off(
        &mut self,
        name: &MachineName,
        peers: Vec<MachineName>,
        now: u64,
    ) -> QuarantineEnd {
        // Either end of a single link may be blamed for it, so the other's probations count too.
        let shared = if let [peer] = &peers[..] { self.record_of(peer).probations } else { None };
        let record = self.record_of(name);
        (record.is_cut_off, record.probations) = (true, record.probations.max(shared));
        QuarantineEnd::Probation { healthy_ms: self.begin_probation(name, now), peers }
    }
}

/// Whether a job last rolled back for a broken link, and was then still making up for an earlier
/// rollback. This follows from the log, so a new leader knows it too.
pub(super) fn was_replay_cut(job: &Job) -> bool {
    // Of several jobs that lose one link, only the first has the machine quarantined.
    let is_for_link = |it: &str| it.starts_with(THE_LINK_FROM) || it.contains(ARE_BROKEN);
    let mut reasons = job.events.rollbacks_since_commit();
    reasons.next().is_some_and(is_for_link) && reasons.next().is_some()
}
