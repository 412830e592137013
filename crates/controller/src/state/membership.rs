//! Who runs a job: its first members, and those of each attempt after a rollback.

use std::collections::BTreeSet;

use stencil_model::Failure;
use stencil_placement::Members;
use stencil_protocol::MemberId;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::WorkerInfo;

use super::crew::capacity;
use super::orders::{Joining, Run};
use super::{Applying, Batch, Job, Rollback};

impl Job {
    pub(super) fn start(
        &mut self,
        workers: Vec<WorkerInfo>,
        spares: Vec<WorkerInfo>,
        cx: &Applying,
    ) {
        if self.started || self.is_suspended || workers.is_empty() {
            return;
        }
        (self.started, self.started_ms, self.crew.strength) = (true, cx.time_ms, workers.len());
        self.note(EventKind::Started { workers: workers.len() as u32 }, cx);
        workers.into_iter().for_each(|worker| self.crew.add(worker, self.run.next));
        self.crew.reserve(spares);
        if self.saved.is_some() {
            self.place(cx);
        }
    }

    /// Gives every member its whole share, as the attempt's first order.
    pub(super) fn place(&mut self, cx: &Applying) {
        let lost = self.placement.members().filter(|&id| self.crew.get(id).is_none()).collect();
        let fresh = self.crew.staying().filter(|(id, _)| !self.placement.contains(*id));
        let fresh: Members = fresh.map(|(id, worker)| (id, capacity(worker))).collect();
        let patches = match self.placement.restart(&self.run.structure, &lost, &fresh) {
            Ok(patches) => patches,
            Err(error) => return self.fail(Failure::Unrecoverable(error.to_string()), cx),
        };
        self.run.placed = true;
        let mut batch = self.open_batch();
        self.welcome(patches.keys().copied().collect(), self.saved.is_some(), &mut batch);
        self.order_patches(patches, Vec::new(), &mut batch);
        self.close_batch(batch);
    }

    pub(super) fn roll_back(&mut self, rollback: Rollback, cx: &mut Applying) {
        let Rollback { lost, recruits, reason } = rollback;
        let gone = self.crew.iter().filter(|(id, m)| m.left.is_some() || lost.contains(id));
        let gone: Vec<_> = gone.map(|(id, _)| id).collect();
        if gone.len() == self.crew.iter().len() && recruits.is_empty() {
            return;
        }
        let base = self.history.base;
        if !self.can_replay() {
            let why = format!(
                "{reason}, no checkpoint was saved, and the job has run too long to be replayed \
                 from its start; run it on three machines or more"
            );
            return self.fail(Failure::Unrecoverable(why), cx);
        }
        for member in gone {
            let seat = self.seat(member);
            cx.effects.extend(self.crew.remove(member).map(|w| self.release(w, seat)));
        }
        self.attempt = self.attempt.next();
        self.run = Run::starting_at(base, self.history.base_structure.clone());
        self.crew.rejoin();
        recruits.into_iter().for_each(|worker| self.crew.add(worker, self.run.next));
        self.manifest.roll_back();
        self.waiting.clear();
        let resumed = EventKind::Resumed { attempt: self.attempt, reason };
        self.events.push(cx.time_ms, base.iteration, resumed);
        if self.saved.is_some() {
            self.place(cx);
        }
    }

    pub(super) fn welcome(
        &mut self,
        members: BTreeSet<MemberId>,
        restores: bool,
        batch: &mut Batch,
    ) {
        let (schema, templates) = (self.run.structure.schema().clone(), self.run.cache.templates());
        batch.joining = Some(Joining { members, schema, templates, restores });
        self.run.values_unseen = self.run.sequenced.value;
    }
}
