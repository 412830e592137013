//! Orders checkpoints, and records which one is saved.

use serde::{Deserialize, Serialize};
use stencil_checkpoint::Copysets;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::Order;
use stencil_protocol::{CheckpointId, Position};

use super::history::Mark;
use super::{Acknowledgement, Advance, Applying, Job};

/// Where a checkpoint lies in the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub id: CheckpointId,
    pub mark: Mark,
    /// The end of its order.
    pub until: Position,
    /// When it was ordered, by the wall clock.
    pub began_ms: u64,
}

impl Job {
    pub(super) fn checkpoint(
        &mut self,
        copysets: &Copysets,
        deadline_ms: u32,
        is_whole: bool,
        cx: &Applying,
    ) {
        if !self.run.placed || self.run.pending.is_some() || self.run.replaying.is_some() {
            return;
        }
        if self.run.past.is_some() {
            // A replay begins with no halos, so all that it reads must be sent after the cut.
            self.run.halos = Default::default();
        }
        if is_whole {
            self.manifest.mark_all_written();
        }
        let shards = self.crew.staying().map(|(id, worker)| {
            (&worker.name.machine, self.placement.partitions(id).iter().copied())
        });
        let (id, writes) = self.manifest.begin(copysets, shards, deadline_ms);
        let orders =
            self.crew.staying().zip(writes).filter_map(|((member, _), write)| {
                Some((member, Order::Checkpoint(Box::new(write?))))
            });
        let mut batch = self.open_batch();
        batch.push_private(self.placement.epoch(), orders);
        let (mark, until) = (self.run.sequenced, batch.until);
        self.run.pending = Some(Cut { id, mark, until, began_ms: cx.time_ms });
        self.close_batch(batch);
    }

    pub(super) fn acknowledge(&mut self, acknowledgement: Acknowledgement, cx: &mut Applying) {
        let Acknowledgement { checkpoint, machines_min, bytes, policy, advance } = acknowledgement;
        if let (Some(cut), Some(Advance { values, horizon })) = (&self.run.pending, advance)
            && cut.id == checkpoint
        {
            self.commit(cut.until, &values, horizon, cx);
            if self.outcome.is_some() {
                return;
            }
        }
        let committed = self.run.committed;
        let Some(cut) =
            self.run.pending.take_if(|cut| cut.id == checkpoint && cut.until <= committed)
        else {
            return;
        };
        if !self.manifest.acknowledge(checkpoint) {
            return;
        }
        self.history.advance_base(cut.mark);
        self.run.past.iter_mut().for_each(|past| past.forget_before(cut.until));
        (self.not_saved, self.policy) = (None, policy.clone());
        let saved = EventKind::CheckpointSaved { checkpoint, machines_min, bytes, policy };
        self.events.push(cx.time_ms, cut.mark.iteration, saved);
        self.saved = Some(cut);
    }

    pub(super) fn give_up_checkpoint(
        &mut self,
        checkpoint: Option<CheckpointId>,
        reason: String,
        cx: &Applying,
    ) {
        match checkpoint {
            Some(id) if self.run.pending.take_if(|cut| cut.id == id).is_some() => {
                self.manifest.abandon(id);
            }
            None if self.not_saved.as_ref() != Some(&reason) => {}
            _ => return,
        }
        self.note(EventKind::CheckpointFailed { reason: reason.clone() }, cx);
        self.not_saved = Some(reason);
        self.exports.request.iter_mut().for_each(|request| request.from = None);
    }

    pub(super) fn forget(&mut self) {
        if self.saved.is_none() && self.run.pending.is_none() && self.run.replaying.is_none() {
            self.history.advance_base(self.run.committed_mark);
            self.run.past = None;
        }
    }
}
