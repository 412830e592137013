//! Evicts one end of a link that keeps stalling, each time too briefly to break.
//!
//! It may be dead or only congested. That need not be known, since the partitions move with no
//! rollback, and only if the job would be faster.

use std::collections::BTreeSet;

use stencil_protocol::MachineName;
use stencil_protocol::words::list;

use super::comparison::{Comparison, Suspect};
use super::links::BrokenLinks;
use super::quarantine::{STUTTER_MARGIN, cost_of_replacing, kept_out_by_one};
use super::{Health, Review};
use crate::leader::Output;
use crate::leader::tolerances::Tolerances;
use crate::state::{Op, Quarantine, QuarantineEnd};

impl Health {
    /// A worker says that its link to another has stalled for so much of the time.
    pub fn on_link_stalls(
        &mut self,
        from: &MachineName,
        to: &MachineName,
        percent: u8,
        now_ms: u64,
    ) {
        if from != to {
            // An end sees a stall only while it has something to deliver, and the two may take turns.
            let Tolerances { heartbeat_ms, link_window_ms, .. } = self.tolerances;
            let (beat, window) = (now_ms / heartbeat_ms, link_window_ms / heartbeat_ms);
            self.stalled_beats.retain(|_, beats| beats.last().is_some_and(|it| it + window > beat));
            let ends = [from.min(to).clone(), from.max(to).clone()];
            let beats = self.stalled_beats.entry(ends).or_default();
            beats.retain(|it| it + window > beat);
            beats.insert(beat);
            let share = (f64::from(percent) / 100.0).max(beats.len() as f64 / window as f64);
            self.stalling_links.insert((from.clone(), to.clone()), (now_ms, share));
            self.comparison.iter_mut().for_each(|it| it.on_link_stalls(from, to, share));
        }
    }

    /// Quarantines the machine with the worst links, if its jobs would be faster without it and
    /// without all the others that would have to follow.
    pub(super) fn eviction_for_stalls(&mut self, review: Review, out: &mut Output) -> Option<Op> {
        let Review { state, registry, now, .. } = review;
        let is_in = |machine: &MachineName| !state.excluded.contains_key(machine);
        self.stalling_links.retain(|(from, to), (at_ms, _)| {
            *at_ms + self.tolerances.stutter_window_ms > now.ms && is_in(from) && is_in(to)
        });
        let links = BTreeSet::from_iter(self.stalling_links.keys().cloned());
        let graph = BrokenLinks::around_latest([&links].into_iter());
        let cover = graph.cover();
        let compared = self.compare_ends(review, out);
        let compared = compared.filter(|it| is_in(&it.machine) && it.peers.iter().any(is_in));
        let Suspect { ref machine, peers, lost } = compared.or_else(|| {
            let &machine = cover.first()?;
            let own = links.iter().filter(|(from, to)| from == machine || to == machine);
            let lost = own.map(|link| self.stalling_links[link].1).reduce(f64::max)?;
            let peers = BTreeSet::from_iter(graph.others(machine).iter().map(|&it| it.clone()));
            // Only links with traffic are reported, so one alone does not show which end is at fault.
            if peers.len() == 1 {
                let ends = [machine.clone(), peers.first()?.clone()];
                self.comparison.get_or_insert(Comparison::new(ends, lost));
                return None;
            }
            Some(Suspect { machine: machine.clone(), peers, lost })
        })?;
        // The reports of a compared link may have grown old meanwhile.
        let evictions = cover.len().max(1);
        // These may have been blamed in its place. They return once it is out, so they leave it room.
        let freed = kept_out_by_one(state).filter(|&(_, by)| by == machine);
        let freed = Vec::from_iter(freed.map(|(it, _)| it));
        if evictions > registry.room_beside(|it| state.is_quarantined(it) && !freed.contains(&it)) {
            return None;
        }
        let hosted = state.live.values().filter(|job| job.allocation.has_ranks_on(machine));
        let costs =
            hosted.map(|job| cost_of_replacing(machine, freed.first().copied(), job, review));
        let cost = costs.reduce(f64::max)?;
        if lost < cost * evictions as f64 + STUTTER_MARGIN {
            return None;
        }
        let peers = Vec::from_iter(peers);
        let reason = format!(
            "its links to {} keep stalling, for {:.0}% of the time",
            list(&peers),
            lost * 100.0
        );
        let mut until = self.cut_off(machine, peers, now.ms);
        if let QuarantineEnd::Probation { healthy_ms, .. } = &mut until {
            // A first probation would fit between two outages.
            *healthy_ms = self.tolerances.probation_second_ms.max(*healthy_ms);
        }
        Some(Op::Quarantine(machine.clone(), Quarantine { reason, until }))
    }
}
