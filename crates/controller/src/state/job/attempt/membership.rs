//! Who runs a job: its first ranks, and those of each attempt after a rollback.

use std::collections::BTreeSet;

use stencil_model::Failure;
use stencil_placement::{Placement, Ranks, is_worth_scattering};
use stencil_protocol::RankId;
use stencil_protocol::client::PlacementStyle;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::WorkerInfo;

use super::{Batch, Joining, Run};
use crate::state::job::has_lists;
use crate::state::parts::allocation::capacity;
use crate::state::{Applying, Effect, Job, Phase, PlannedPatch, Rollback};

impl Job {
    pub fn start(
        &mut self,
        workers: Vec<WorkerInfo>,
        spares: Vec<WorkerInfo>,
        round_trip_us: u32,
        cx: &Applying,
    ) {
        if self.phase != Phase::Queued || workers.is_empty() {
            return;
        }
        (self.phase, self.started_ms) = (Phase::Running, cx.time_ms);
        self.attempt_origin = cx.incarnation;
        (self.round_trip_us, self.held_bytes) = (round_trip_us, 0);
        self.note(EventKind::Started { workers: workers.len() as u32 }, cx);
        self.allocation.start(workers, spares);
        self.spec.workers.into_iter().for_each(|asked| self.allocation.aim_for(asked as usize));
        if self.checkpoints.saved.is_some() {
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
        let (mut batch, restores) = (self.open_batch(), self.checkpoints.saved.is_some());
        self.welcome(patches.keys().copied().collect(), restores, &mut batch);
        self.order_patches(patches, Vec::new(), &mut batch);
        self.close_batch(batch);
    }

    pub fn roll_back(&mut self, rollback: Rollback, cx: &mut Applying) {
        let Rollback { lost, new_workers, reason } = rollback;
        if self.next_attempt(&lost, new_workers, cx) {
            self.note_resumed(reason, cx);
            if self.checkpoints.saved.is_some() {
                self.place(cx);
            }
        }
    }

    /// Whether it has neither a checkpoint nor one on the way, so that its history is all its work.
    pub fn is_unsaved(&self) -> bool {
        self.checkpoints.saved.is_none() && self.checkpoints.pending.is_none()
    }

    /// Applies a patch, and then drops the attempt in which partitions would have been sent. No
    /// fault has been recovered from, so the patch is the only event.
    pub fn start_again(&mut self, mut patch: PlannedPatch, cx: &mut Applying) {
        if self.is_unsaved() {
            patch.reason += "; the job starts again instead of sending them";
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
        gone.into_iter().for_each(|rank| self.release(rank, cx));
        self.rewind();
        self.attempt_origin = cx.incarnation;
        self.allocation.rejoin();
        new_workers.into_iter().for_each(|worker| self.allocation.add(worker, self.run.next));
        true
    }

    /// Takes the job off its workers, and back to its saved checkpoint. When it is woken it returns
    /// to the queue, and starts again like a job that is retried.
    pub fn suspend(&mut self, reason: String, cx: &mut Applying) {
        let before = std::mem::replace(&mut self.phase, Phase::Suspended);
        if before != Phase::Suspended {
            self.note(EventKind::Suspended { reason }, cx);
        }
        if before == Phase::Running {
            self.release_all(cx);
            self.rewind();
            let reason = "it was suspended, and goes on from here when it has workers again";
            self.note_resumed(reason.into(), cx);
        }
    }

    /// Suspends a job that lacks workers. Its lists will grow back to the `state_bytes` that its ranks
    /// held, so it starts again only on as many workers, or on fewer that have room for those.
    pub fn make_way(&mut self, state_bytes: u64, cx: &mut Applying) {
        if self.is_running() && has_lists(&self.run.structure) {
            self.held_bytes = state_bytes;
            self.allocation.aim_for(self.allocation.staying().count());
        }
        self.suspend("it and another job each had too few workers left".into(), cx);
    }

    /// Begins the next attempt, where the history begins.
    pub fn rewind(&mut self) {
        self.attempt = self.attempt.next();
        self.run = Run::starting_at(self.history.base, self.history.base_structure.clone());
        self.checkpoints.roll_back();
        self.files.roll_back(self.history.base.record);
        self.waiting.clear();
    }

    pub fn note_resumed(&mut self, reason: String, cx: &Applying) {
        let resumed = EventKind::Resumed { attempt: self.attempt, reason };
        self.events.push(cx.time_ms, self.history.base.iteration, resumed);
    }

    pub fn release_all(&mut self, cx: &mut Applying) {
        let ranks: Vec<_> = self.allocation.iter().map(|(id, _)| id).collect();
        ranks.into_iter().for_each(|rank| self.release(rank, cx));
        self.allocation.reserve(Vec::new());
    }

    /// Takes a rank out of the job.
    pub(super) fn release(&mut self, rank: RankId, cx: &mut Applying) {
        let ran_native_code = self.history.head_structure.schema().has_native_kernels();
        let assignment = self.assignment(rank);
        let released = |worker| Effect::Released { worker, assignment, ran_native_code };
        cx.effects.extend(self.allocation.remove(rank).map(released));
    }

    pub(super) fn welcome(&mut self, ranks: BTreeSet<RankId>, restores: bool, batch: &mut Batch) {
        let (schema, templates) = (self.run.structure.schema().clone(), self.run.cache.templates());
        batch.joining = Some(Joining { ranks, schema, templates, restores });
        self.run.values_unseen = self.run.sequenced.value;
    }
}
