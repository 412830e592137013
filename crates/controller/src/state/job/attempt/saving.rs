//! Orders checkpoints, and takes their acknowledgements.

use stencil_checkpoint::{COPIES, Copysets};
use stencil_model::files::Version;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::Order;

use crate::state::parts::history::{CheckpointPosition, Mark};
use crate::state::{Acknowledgement, Applying, Job, Rollback};

const NO_THIRD_COPY: &str = "no checkpoint can be saved, since no third machine has stored the last; \
    the job goes on with provisional ones, so that its driver need not wait";

/// The driver is held back while the controllers keep this much of its history.
pub(crate) const HISTORY_BYTES_MAX: u64 = if cfg!(test) { 16 << 20 } else { 1 << 30 };

impl Job {
    /// Where its oldest statement that may be repeated lies.
    pub fn oldest_mark(&self) -> Mark {
        self.checkpoints.fallback.base().map_or(self.history.base, |base| base.mark)
    }

    /// The size of the statements that are kept.
    pub fn history_bytes(&self) -> u64 {
        self.history.head.bytes - self.oldest_mark().bytes
    }

    /// The size of those that another checkpoint would free, even a provisional one.
    pub fn history_bytes_since_base(&self) -> u64 {
        self.history.head.bytes - self.history.base.bytes
    }

    /// Whether it rolls back to a provisional checkpoint, but could repeat all since the saved one.
    /// `is_checked` says that the driver has found the inputs unchanged, and holds its script.
    pub fn can_fall_back(&self, is_checked: bool) -> bool {
        let (oldest, saved) = (self.oldest_mark().record, self.history.base.record);
        let is_released = self.files.ledger().has_released_since(oldest, saved);
        self.are_files_as_at_fallback()
            && (!is_released || (is_checked && !self.waiting.is_empty()))
    }

    /// Whether it waits for machines, and only its driver's word is lacking for it to go back.
    pub fn needs_input_check(&self) -> bool {
        !self.waiting.is_empty() && self.can_fall_back(true) && !self.can_fall_back(false)
    }

    /// What the tasks since the saved checkpoint have found in the files that they read.
    pub fn inputs_since_fallback(&self) -> Vec<(String, Version)> {
        let news = self.files.ledger().news(Some(self.oldest_mark().record), 0);
        let read = news.into_iter().flat_map(|it| it.paths).filter(|(_, uses)| uses.is_read);
        read.filter_map(|(path, uses)| Some((path, uses.version.or(uses.left)?))).collect()
    }

    /// What keeps it from going back to a saved checkpoint that is older than its provisional one.
    pub fn why_not_falling_back(&self) -> Option<&'static str> {
        self.checkpoints.fallback.get().filter(|_| !self.can_fall_back(false))?;
        Some(if self.are_files_as_at_fallback() {
            "the job goes back to the saved one by itself once its driver waits for it, and finds \
             the files that tasks have read since as they were"
        } else {
            "the work since the saved one cannot be repeated, since files that its tasks used have \
             changed, or the controllers had no room for all of it"
        })
    }

    /// Whether it has fallen back and come to the abandoned checkpoint's place, and orders nothing
    /// more until it has saved there again. Its driver believes that no task before that place is run
    /// again, so it may change their inputs as soon as it hears of progress.
    pub fn owes_save_for_inputs(&self) -> bool {
        let (ledger, base, here) = (self.files.ledger(), self.history.base, self.run.sequenced);
        here.statement == ledger.abandoned_save
            && ledger.has_released_since(base.record, here.record)
    }

    /// Drops the statements before a provisional checkpoint, once the driver needs their room.
    pub(in crate::state::job) fn bound_fallback_history(&mut self) {
        if self.history_bytes() > HISTORY_BYTES_MAX && self.checkpoints.fallback.base().is_some() {
            self.forget_fallback_history();
        }
    }

    fn forget_fallback_history(&mut self) {
        self.checkpoints.keep_fallback_only_for_export();
        self.history.forget_before_base();
    }

    fn are_files_as_at_fallback(&self) -> bool {
        let base = self.checkpoints.fallback.base();
        base.is_some_and(|base| self.files.ledger().can_repeat_from(base.mark.record))
    }

    pub fn fall_back(&mut self, is_checked: bool, cx: &mut Applying) {
        if self.can_fall_back(is_checked) {
            let ledger = self.files.ledger_mut();
            ledger.abandoned_save = ledger.abandoned_save.max(self.history.base.statement);
            self.checkpoints.fall_back(&mut self.history);
            let reason = "its provisional checkpoint is out of reach".into();
            self.roll_back(Rollback { lost: [].into(), new_workers: Vec::new(), reason }, cx);
        }
    }

    pub fn checkpoint(
        &mut self,
        copysets: &Copysets,
        deadline_ms: u32,
        is_whole: bool,
        cx: &Applying,
    ) {
        let is_provisional = !copysets.are_full();
        self.run.deferral.cancel();
        if !self.run.placed || self.checkpoints.pending.is_some() {
            return;
        }
        if is_whole {
            self.checkpoints.manifest_mut().mark_all_written();
        }
        let shards = self.allocation.staying().map(|(id, worker)| {
            (&worker.name.machine, self.placement.partitions(id).iter().copied())
        });
        let (id, writes) = self.checkpoints.manifest_mut().begin(copysets, shards, deadline_ms);
        let orders = self
            .allocation
            .staying()
            .zip(writes)
            .filter_map(|((rank, _), write)| Some((rank, Order::Checkpoint(Box::new(write?)))));
        let mut batch = self.open_batch();
        batch.push_private(self.placement.epoch(), orders);
        let (mark, until) = (self.run.sequenced, batch.until);
        self.checkpoints.begin(CheckpointPosition {
            id,
            mark,
            until,
            began_ms: cx.time_ms,
            is_provisional,
        });
        self.run.unsaved.since_pending_ms = 0;
        self.close_batch(batch);
    }

    /// `has_read_all` says that the holders have read again what the checkpoint inherits.
    pub fn acknowledge(
        &mut self,
        acknowledgement: Acknowledgement,
        has_read_all: bool,
        cx: &mut Applying,
    ) {
        let Acknowledgement {
            checkpoint,
            machines_min,
            bytes,
            policy,
            advance,
            mut task_times,
            risks,
        } = acknowledgement;
        let pending = self.checkpoints.pending.as_ref().filter(|it| it.id == checkpoint);
        let Some(&CheckpointPosition { until, is_provisional, .. }) = pending else { return };
        advance.into_iter().for_each(|advance| self.commit(until, advance, cx));
        if !self.is_running() || until > self.run.committed {
            return;
        }
        self.run.unsaved.since_saved_ms = self.run.unsaved.since_pending_ms;
        let is_short = (machines_min as usize) < COPIES;
        if is_provisional || is_short || !has_read_all {
            self.checkpoints.make_provisional(self.export_contents().ok(), &self.history);
        } else if let Some(risks) = risks {
            self.seek_refuge(risks);
        }
        if is_short && !is_provisional && self.checkpoints.give_up(None, NO_THIRD_COPY) {
            self.note(EventKind::CheckpointFailed { reason: NO_THIRD_COPY.into() }, cx);
        }
        let left_out = self.checkpoints.manifest.left_out().collect();
        if self.checkpoints.acknowledge(&policy, bytes, &mut self.history)
            && self.checkpoints.replicated().is_some()
            && let Some(iteration) = self.checkpoints.reported().map(|saved| saved.mark.iteration)
        {
            let saved =
                EventKind::CheckpointSaved { checkpoint, machines_min, bytes, policy, left_out };
            self.events.push(cx.time_ms, iteration, saved);
            self.checkpoints.keep_pages(self.unstored_pages());
        }
        let is_too_long = self.history_bytes() > HISTORY_BYTES_MAX
            || self.files.ledger().is_full(self.oldest_mark().record, self.history.base.record);
        if is_too_long || !self.are_files_as_at_fallback() {
            self.forget_fallback_history();
        }
        // A retry may give the ids of later kernels to others.
        let declared = self.history.base_structure.schema().kernels.len();
        task_times.kernels.retain(|kernel, _| kernel.index() < declared);
        self.task_times = task_times.into();
    }
}
