//! Who runs a job: its first ranks, and those of each attempt after a rollback.

use std::collections::BTreeSet;

use stencil_model::Failure;
use stencil_placement::{Placement, Ranks, is_worth_scattering};
use stencil_protocol::RankId;
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::WorkerInfo;

use super::allocation::capacity;
use super::orders::{Joining, Run};
use super::{Applying, Batch, Job, PlannedPatch, Rollback};

impl Job {
    pub(super) fn start(
        &mut self,
        workers: Vec<WorkerInfo>,
        spares: Vec<WorkerInfo>,
        round_trip_us: u32,
        cx: &Applying,
    ) {
        if self.started || self.is_suspended || workers.is_empty() {
            return;
        }
        (self.started, self.started_ms, self.allocation.strength) =
            (true, cx.time_ms, workers.len());
        self.round_trip_us = round_trip_us;
        self.note(EventKind::Started { workers: workers.len() as u32 }, cx);
        workers.into_iter().for_each(|worker| self.allocation.add(worker, self.run.next));
        self.allocation.reserve(spares);
        if self.saved.is_some() {
            self.place(cx);
        }
    }

    /// Gives every rank its whole share, as the attempt's first order.
    pub(super) fn place(&mut self, cx: &Applying) {
        let (structure, ranks) = (&self.run.structure, self.allocation.strength);
        let scatters = match self.spec.placement {
            // It is a guess, which only the balancer can correct.
            PlacementStyle::Auto => {
                self.spec.balance && is_worth_scattering(structure, ranks, self.round_trip_us)
            }
            style => style == PlacementStyle::Scattered,
        };
        if scatters && self.placement.root().is_none() {
            self.placement = Placement::scattered();
        }
        let lost = self.placement.ranks().filter(|&id| self.allocation.get(id).is_none()).collect();
        let fresh = self.allocation.staying().filter(|(id, _)| !self.placement.contains(*id));
        let fresh: Ranks = fresh.map(|(id, worker)| (id, capacity(worker))).collect();
        let patches = match self.placement.restart(&self.run.structure, &lost, &fresh) {
            Ok(patches) => patches,
            Err(error) => return self.fail(Failure::Unrecoverable(error.to_string()), cx),
        };
        (self.run.placed, self.run.placed_ms) = (true, cx.time_ms);
        let mut batch = self.open_batch();
        self.welcome(patches.keys().copied().collect(), self.saved.is_some(), &mut batch);
        self.order_patches(patches, Vec::new(), &mut batch);
        self.close_batch(batch);
    }

    pub(super) fn roll_back(&mut self, rollback: Rollback, cx: &mut Applying) {
        let Rollback { lost, new_workers, reason } = rollback;
        if self.next_attempt(&lost, new_workers, cx) {
            let resumed = EventKind::Resumed { attempt: self.attempt, reason };
            self.events.push(cx.time_ms, self.history.base.iteration, resumed);
            if self.saved.is_some() {
                self.place(cx);
            }
        }
    }

    /// Whether it has neither a checkpoint nor one on the way, so that its history is all its work.
    pub fn is_unsaved(&self) -> bool {
        self.saved.is_none() && self.run.pending.is_none()
    }

    /// Applies a patch, and then drops the attempt in which partitions would have been sent. No
    /// fault has been recovered from, so the patch is the only event.
    pub(super) fn start_again(&mut self, mut patch: PlannedPatch, cx: &mut Applying) {
        if self.is_unsaved() {
            patch.reason += "; the job starts again, which is quicker than sending them";
        }
        if self.apply_patch(patch, cx) && self.is_unsaved() {
            self.run.is_for_patch = self.next_attempt(&BTreeSet::new(), Vec::new(), cx);
        }
    }

    /// Goes back to the beginning of the history. Returns false, having changed nothing, if no worker
    /// would be left.
    fn next_attempt(
        &mut self,
        lost: &BTreeSet<RankId>,
        new_workers: Vec<WorkerInfo>,
        cx: &mut Applying,
    ) -> bool {
        let gone = self.allocation.iter().filter(|(id, m)| m.left.is_some() || lost.contains(id));
        let gone: Vec<_> = gone.map(|(id, _)| id).collect();
        if gone.len() == self.allocation.iter().len() && new_workers.is_empty() {
            return false;
        }
        for rank in gone {
            let assignment = self.assignment(rank);
            cx.effects.extend(self.allocation.remove(rank).map(|w| self.release(w, assignment)));
        }
        self.attempt = self.attempt.next();
        self.run = Run::starting_at(self.history.base, self.history.base_structure.clone());
        self.allocation.rejoin();
        new_workers.into_iter().for_each(|worker| self.allocation.add(worker, self.run.next));
        self.manifest.roll_back();
        self.waiting.clear();
        true
    }

    pub(super) fn welcome(&mut self, ranks: BTreeSet<RankId>, restores: bool, batch: &mut Batch) {
        let (schema, templates) = (self.run.structure.schema().clone(), self.run.cache.templates());
        batch.joining = Some(Joining { ranks, schema, templates, restores });
        self.run.values_unseen = self.run.sequenced.value;
    }
}
