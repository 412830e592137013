//! Orders checkpoints, and records which one is saved.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stencil_checkpoint::Copysets;
use stencil_model::{FieldId, StatementId};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::Order;
use stencil_protocol::{CheckpointId, Position};

use super::dead_fields::overwritten_after;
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
    /// If it leaves out fields because later statements overwrite them, where those statements end.
    /// See [`dead_fields`](super::dead_fields).
    pub needs_history_until: Option<StatementId>,
    /// Those fields.
    pub overwritten: BTreeSet<FieldId>,
    /// Whether it was written to fewer than three machines. A job that has saved no checkpoint takes
    /// such a one when its history grows too large to keep, so that it can still roll back. It is
    /// never reported as saved, and never replaces a checkpoint that was.
    pub is_provisional: bool,
}

/// After a checkpoint has failed while it waited for later statements, this many do not rely on any.
const SELF_CONTAINED_AFTER_FAILURE: u32 = 8;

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
        let (needs_history_until, overwritten) = self.omit_dead_fields();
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
        self.run.pending = Some(CheckpointPosition {
            id,
            mark,
            until,
            began_ms: cx.time_ms,
            needs_history_until,
            overwritten,
            is_provisional,
        });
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

    /// Whether `cut` relies on statements that are not committed, and so cannot be acknowledged yet.
    pub fn awaits_history(&self, cut: &CheckpointPosition) -> bool {
        cut.needs_history_until > Some(self.committed.statement)
    }

    /// Whether the saved checkpoint lacks fields that the history overwrites. An export prefers another.
    pub fn is_saved_with_history(&self) -> bool {
        self.saved.as_ref().is_some_and(|cut| cut.needs_history_until.is_some())
    }

    /// Has the next checkpoint leave out what the history overwrites, unless an export is wanted.
    /// Returns the end of the statements that it then needs, and the fields that they overwrite.
    fn omit_dead_fields(&mut self) -> (Option<StatementId>, BTreeSet<FieldId>) {
        let mark = self.run.sequenced;
        // Just after a rollback, the workers lack what the saved checkpoint left out.
        let inherited = self.saved.as_ref().and_then(|cut| cut.needs_history_until);
        let inherited = inherited.filter(|&until| until > mark.statement);
        let lacking = self.saved.iter().filter(|_| inherited.is_some());
        let mut fields: BTreeSet<_> = lacking.flat_map(|cut| cut.overwritten.clone()).collect();
        let is_wanted_whole = self.run.self_contained_checkpoints > 0
            || self.exports.request.is_some()
            || self.exports.periodic.is_some();
        self.run.self_contained_checkpoints = self.run.self_contained_checkpoints.saturating_sub(1);
        if is_wanted_whole {
            return (inherited, fields);
        }
        let dead = overwritten_after(&self.history, mark).into_iter();
        let omitted: Vec<_> = dead.filter(|&(field, _)| self.manifest.omit(field)).collect();
        fields.extend(omitted.iter().map(|&(field, _)| field));
        (omitted.iter().map(|&(_, until)| until).max().max(inherited), fields)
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
        if self.run.pending.as_ref().is_some_and(|cut| self.awaits_history(cut)) {
            return;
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
        let pending = self.run.pending.as_ref().filter(|cut| Some(cut.id) == checkpoint);
        if pending.is_some_and(|cut| self.awaits_history(cut)) {
            self.run.self_contained_checkpoints = SELF_CONTAINED_AFTER_FAILURE;
        }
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
