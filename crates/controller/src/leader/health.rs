//! Finds the machines that do more harm than good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_protocol::MachineName;

use super::links::BrokenLinks;
use super::{Leader, Proposal, Scene};
use crate::State;
use crate::state::{Exclusion, Op};

/// How long a fault is held against a machine.
const MEMORY_MS: u64 = 300_000;
const QUARANTINE_MS: u64 = 120_000;
/// A machine that has caused this many rollbacks is flapping.
const STRIKES_MAX: usize = 3;

/// One rollback, and who had a part in it.
pub(super) struct Incident {
    pub at_ms: u64,
    /// The machines whose workers were lost, or could not do their part.
    pub culprits: BTreeSet<MachineName>,
    /// Those of them that could not read the checkpoint. Finding that out can take a minute, so
    /// they get one chance fewer.
    pub unrestored: BTreeSet<MachineName>,
    /// The broken links between machines that were both alive, from the one that complained.
    pub links: BTreeSet<(MachineName, MachineName)>,
}

/// What a rollback does about machines.
#[derive(Default)]
pub(super) struct Verdict {
    /// Those to keep out, and why.
    pub unfit: BTreeMap<MachineName, String>,
    /// Which of those are kept out for their links.
    cut_off: BTreeSet<MachineName>,
    /// Those that were, and that now seem to be on the better side.
    cleared: BTreeSet<MachineName>,
}

#[derive(Default)]
pub(super) struct Health {
    incidents: VecDeque<Incident>,
    /// The machines that this leader keeps out for their links.
    cut_off: BTreeSet<MachineName>,
    pardoning: Proposal,
}

impl Health {
    /// The machines to keep out, counting this incident too, and why. At most `room` are kept out
    /// for flapping: if more fail than that, the machines are not the cause.
    pub fn judge(&self, latest: &Incident, room: usize) -> Verdict {
        let recent = self.incidents.iter().filter(|past| past.at_ms + MEMORY_MS > latest.at_ms);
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
        let mut verdict = Verdict { unfit, ..Verdict::default() };
        let links = BrokenLinks::around_repeats(recent.iter().map(|incident| &incident.links));
        let cover = links.cover();
        let (known, new): (Vec<_>, Vec<_>) = cover.iter().partition(|m| self.cut_off.contains(**m));
        // The count at most doubles, so a passing fault of the whole network costs one machine.
        for &machine in new.into_iter().take(known.len() + 1) {
            let others = super::list(links.others(machine));
            verdict.unfit.insert(machine.clone(), format!("its links to {others} keep breaking"));
            verdict.cut_off.insert(machine.clone());
        }
        let is_cleared = |machine: &&MachineName| links.touch(machine) && !cover.contains(machine);
        verdict.cleared = self.cut_off.iter().filter(is_cleared).cloned().collect();
        verdict
    }
}

impl Scene<'_> {
    /// Records an incident, and carries out the verdict. A machine that flapped starts afresh
    /// afterwards. Broken links are remembered, since they tell on the machines at both ends.
    pub fn record(&mut self, incident: Incident, verdict: Verdict) {
        let Verdict { unfit, cut_off, cleared } = verdict;
        self.health.cut_off.extend(cut_off);
        for machine in cleared {
            self.health.cut_off.remove(&machine);
            self.out.propose(Op::Pardon(machine));
        }
        let incidents = &mut self.health.incidents;
        incidents.retain(|past| past.at_ms + MEMORY_MS > incident.at_ms);
        incidents.push_back(incident);
        for (machine, reason) in unfit {
            incidents.iter_mut().for_each(|past| _ = past.culprits.remove(&machine));
            self.out.propose(Op::Quarantine(machine, self.out.wall_ms + QUARANTINE_MS, reason));
        }
    }

    /// No checkpoint can be saved while this machine has work, so that is moved off it, unless too
    /// few would be left.
    pub fn leave_out_stranded(&mut self, machine: MachineName) {
        let excluded = &self.state.excluded;
        if !excluded.contains_key(&machine) && self.roster.node_conns().len() > excluded.len() + 3 {
            let reason = "its checkpoints reach no other machine's store".into();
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
        let needed = self.now_ms() > self.timeouts.failure_ms()
            && self.roster.all_usable().all(|w| state.excluded.contains_key(&w.name.machine));
        // An end that is too far off was set by a clock that was ahead of this one.
        let to_come = self.out.wall_ms + 1..self.out.wall_ms + 2 * QUARANTINE_MS;
        for (machine, exclusion) in &state.excluded {
            if matches!(exclusion, Exclusion::Quarantined { until_ms, .. } if needed || !to_come.contains(until_ms))
            {
                self.health.cut_off.remove(machine);
                self.health.pardoning = self.out.propose(Op::Pardon(machine.clone()));
            }
        }
    }
}
