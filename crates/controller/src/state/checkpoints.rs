//! Orders checkpoints, and records which one is saved.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stencil_checkpoint::Copysets;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::Order;
use stencil_protocol::{CheckpointId, Position};

use super::history::Mark;
use super::{Acknowledgement, Advance, Applying, Job};

/// Where a checkpoint lies in the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointPosition {
    pub id: CheckpointId,
    pub mark: Mark,
    /// The end of its order.
    pub until: Position,
    /// When it was ordered, by the wall clock.
    pub began_ms: u64,
    /// Whether it was written to fewer than three machines. A job that has saved no checkpoint takes
    /// such a one when its history grows too large to keep, so that it can still roll back. It is
    /// never reported as saved, and never replaces a checkpoint that was.
    pub is_provisional: bool,
}

const RECORD_LOST: &str = "no checkpoint counts as saved, since neither a connected machine nor the \
    driver has all of the job's record. The job can still finish and survive lost workers, but no new \
    driver could continue it; keep this driver running, and bring back the machines that are away";

impl Job {
    pub(super) fn checkpoint(
        &mut self,
        copysets: &Copysets,
        deadline_ms: u32,
        is_whole: bool,
        cx: &Applying,
    ) {
        let is_provisional = !copysets.are_full();
        let would_weaken = is_provisional && self.replicated_checkpoint().is_some();
        if !self.run.placed || self.run.pending.is_some() || would_weaken {
            return;
        }
        if is_whole {
            self.manifest.mark_all_written();
        }
        let shards = self.allocation.staying().map(|(id, worker)| {
            (&worker.name.machine, self.placement.partitions(id).iter().copied())
        });
        let (id, writes) = self.manifest.begin(copysets, shards, deadline_ms);
        let orders = self
            .allocation
            .staying()
            .zip(writes)
            .filter_map(|((rank, _), write)| Some((rank, Order::Checkpoint(Box::new(write?)))));
        let mut batch = self.open_batch();
        batch.push_private(self.placement.epoch(), orders);
        let (mark, until) = (self.run.sequenced, batch.until);
        self.run.pending =
            Some(CheckpointPosition { id, mark, until, began_ms: cx.time_ms, is_provisional });
        self.close_batch(batch);
    }

    /// The saved checkpoint, unless it is provisional.
    pub fn replicated_checkpoint(&self) -> Option<&CheckpointPosition> {
        self.saved.as_ref().filter(|saved| !saved.is_provisional)
    }

    /// The checkpoint that counts as saved: it is on three machines, and a driver can continue from it.
    pub fn reported_checkpoint(&self) -> Option<&CheckpointPosition> {
        self.replicated_checkpoint().filter(|_| self.lost_pages.is_none())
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
        let (committed, left_out) = (self.run.committed, self.manifest.left_out().collect());
        let Some(cut) =
            self.run.pending.take_if(|cut| cut.id == checkpoint && cut.until <= committed)
        else {
            return;
        };
        if !self.manifest.acknowledge(checkpoint) {
            return;
        }
        self.advance_base(cut.mark);
        if !cut.is_provisional {
            (self.not_saved, self.policy) = (None, policy.clone());
        }
        self.saved = Some(cut);
        if let Some(iteration) = self.reported_checkpoint().map(|saved| saved.mark.iteration) {
            let saved =
                EventKind::CheckpointSaved { checkpoint, machines_min, bytes, policy, left_out };
            self.events.push(cx.time_ms, iteration, saved);
        }
    }

    /// Why the job's work is not being saved, if it is not.
    pub fn why_not_saved(&self) -> Option<&str> {
        self.lost_pages.as_ref().map(|_| RECORD_LOST).or(self.not_saved.as_deref())
    }

    /// Whether a driver would need lost pages of the record to continue from a checkpoint at `mark`.
    pub fn needs_lost_pages(&self, mark: Mark) -> bool {
        let skipped = self.history.skipped_pages_at(mark);
        let mut lost = self.lost_pages.iter().flat_map(|pages| [pages.start(), pages.end()]);
        !lost.all(|page| skipped.contains(page))
    }

    pub(super) fn set_lost_pages(&mut self, pages: Option<RangeInclusive<u64>>, cx: &Applying) {
        if self.lost_pages.is_none() && pages.is_some() {
            self.note(EventKind::CheckpointFailed { reason: RECORD_LOST.into() }, cx);
        }
        self.lost_pages = pages;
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

    fn advance_base(&mut self, mark: Mark) {
        self.history.advance_base(mark);
        self.manifest.skip_pages(self.history.skipped_pages());
        if !self.needs_lost_pages(mark) {
            self.lost_pages = None;
        }
    }
}
