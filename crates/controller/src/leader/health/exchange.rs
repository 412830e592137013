//! Exchanges the two ends of a broken link, if the one that has the work begins to stutter
//! (`journal/waits.md`).
//!
//! Nothing can be handed over across that link, so an exchange always costs a rollback. It is put off
//! until the stutter has cost as much, or the job would otherwise miss the bound of promise 9.

use stencil_protocol::MachineName;

use super::machine::STUTTER_WINDOWS;
use super::quarantine::{
    STEADY_SHARE_MAX, STUTTER_MARGIN, STUTTER_SHARE_MIN, cost_of_replacing, kept_out_by_one,
};
use super::stutter_loss::Loss;
use super::{Health, Review};
use crate::state::{Job, Op, Quarantine};

impl Health {
    /// Whether the machine has made way for another that it cannot reach.
    pub fn is_exchanged(&self, machine: &MachineName) -> bool {
        self.machines.get(machine).is_some_and(|it| it.is_exchanged)
    }

    /// Whether it has made way for a machine that has yet to return, and so must not return first.
    pub(super) fn has_stand_in(&self, machine: &MachineName, review: Review) -> bool {
        let Review { state, registry, .. } = review;
        let could_return = |it: &MachineName| {
            state.is_quarantined(it) && !self.is_exchanged(it) && registry.usable_on(it).is_some()
        };
        self.is_exchanged(machine) && state.excluded.keys().any(could_return)
    }

    /// Brings each job's [`Loss`] up to date.
    pub(super) fn count_stutter_losses(&mut self, Review { state, now, .. }: Review) {
        let mut earlier = std::mem::take(&mut self.stutter_losses);
        for job in state.live.values().filter(|job| job.is_running()) {
            let machines = job.allocation.staying().map(|(_, worker)| &worker.name.machine);
            let share = machines.map(|it| self.stalled_share(it, now.ms)).fold(0.0, f64::max);
            if share < STEADY_SHARE_MAX {
                continue;
            }
            let mut loss = earlier.remove(&job.id).unwrap_or_else(|| Loss::since(now.ms));
            loss.add(share, job.committed.statement, now.ms);
            self.stutter_losses.insert(job.id, loss);
        }
    }

    /// Quarantines a machine that has stalled a job for too long, if its jobs would be faster on one
    /// that is out only for its link to it. That one then passes its probation.
    pub(super) fn exchange(&mut self, review: Review) -> Option<Op> {
        let Review { state, registry, needs, now, .. } = review;
        let is_overdue = |job: &&Job| {
            let Some(loss) = self.stutter_losses.get(&job.id) else { return false };
            let least_ms = self.tolerances.exchange_stall_ms as f64;
            let undone_ms = needs(job.id).unsaved_ms as f64 - loss.lost_ms;
            let has_cost_more = loss.lost_ms >= least_ms.max(undone_ms);
            if job.is_replaying() {
                // All that a rollback undid would add to the stall, so the rest must cost more too.
                let reached = job.run.committed_mark.blocks;
                let done = (reached - job.history.base.blocks) as f64;
                let left = (job.committed.blocks - reached) as f64;
                return has_cost_more && left * loss.share >= done * (1.0 - loss.share);
            }
            has_cost_more || loss.stalled_ms >= least_ms
        };
        let overdue = Vec::from_iter(state.live.values().filter(is_overdue));
        let (busy, idle, lost) = kept_out_by_one(state).find_map(|(idle, busy)| {
            overdue.iter().find(|job| job.allocation.has_ranks_on(busy))?;
            let lost =
                self.machines.get(busy)?.lost_share(STUTTER_WINDOWS, now.ms, &self.tolerances);
            let hosted = state.live.values().filter(|job| job.allocation.has_ranks_on(busy));
            let cost = hosted.map(|job| cost_of_replacing(busy, Some(idle), job, review));
            let is_repaid =
                lost >= STUTTER_SHARE_MIN.max(cost.fold(0.0, f64::max) + STUTTER_MARGIN);
            let is_sound = registry.usable_on(idle).is_some()
                && self.lost_share(idle, now.ms) < STEADY_SHARE_MAX;
            (is_repaid && is_sound && !self.link_works(busy, idle, now.ms))
                .then_some((busy, idle, lost))
        })?;
        let reason = format!(
            "it keeps stalling, for {:.0}% of the time, and its link to {idle} is broken",
            lost * 100.0
        );
        let until = self.cut_off(busy, vec![idle.clone()], now.ms);
        self.record_of(busy).is_exchanged = true;
        Some(Op::Quarantine(busy.clone(), Quarantine { reason, until }))
    }
}
