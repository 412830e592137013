//! Lets a job with a cap on lost work run ahead, by making its grants such that they can be taken back.
//!
//! A few blocks beyond the committed ones are granted outright. The rest are *leased*: each begins
//! only if the cap still has room when the ranks come to it. If it has not, they all stop there, and
//! the blocks from there on are *recalled*, and sequenced again at later positions (`journal/recall.md`).

use std::sync::Arc;

use stencil_checkpoint::binding_cap_ms;
use stencil_model::Statement;
use stencil_protocol::Position;
use stencil_protocol::worker::{Entry, Lease, Order};

use super::deferral::Awaited;
use super::{Batch, Leased};
use crate::state::parts::history::Mark;
use crate::state::{Applying, Effect, Job};

/// Blocks may slow down at any time, and one that has begun cannot be saved halfway. So no more run
/// at once, or without a lease, than would fill the cap if each took this long.
const CAPPED_BLOCK_MS: u64 = 60_000;
/// But one block may always run while the ranks agree on the next.
const CAPPED_BLOCKS_MIN: u64 = 2;

impl Job {
    /// How many blocks a failure may undo beyond the job's cap, if it has one.
    pub fn blocks_beyond_cap(&self) -> Option<u64> {
        binding_cap_ms(&self.spec).map(|cap_ms| (cap_ms / CAPPED_BLOCK_MS).max(CAPPED_BLOCKS_MIN))
    }

    /// Whether the ranks may yet stop at a block that has been sequenced.
    pub(super) fn may_be_recalled(&self) -> bool {
        self.run.leases.until > self.run.committed
    }

    /// The lease for a grant of `batch` that is sent now. It has the room that the latest commit left.
    pub fn lease(&self, batch: &Batch) -> Option<Lease> {
        let Leased { from, can_run_out, .. } = batch.leased?;
        let room_ms = binding_cap_ms(&self.spec)?.saturating_sub(self.run.unsaved.since_saved_ms);
        let blocks = self.blocks_beyond_cap()?.try_into().unwrap_or(u32::MAX);
        Some(Lease { from, blocks, ms: if can_run_out { room_ms } else { u64::MAX } })
    }

    /// Makes ready to sequence `statement` in `batch`. Returns false if it must wait for a commit.
    pub(super) fn lease_for(&mut self, statement: &Statement, batch: &mut Batch) -> bool {
        let Some(blocks) = self.blocks_beyond_cap() else { return true };
        let (run, is_behind_lease) = (&self.run, self.may_be_recalled());
        let is_beyond = run.blocks_ahead() >= blocks;
        match statement {
            // It cannot be undone.
            Statement::Change(_) => !is_behind_lease,
            // A rank that joins behind the place where the others stop would not wait for them.
            Statement::Upload(..) => !(is_behind_lease && run.patched > run.committed),
            // A driver that changes its graph in every step would drain its grants each time.
            Statement::Block(_) if is_beyond && run.leases.changed > run.committed => false,
            Statement::Block(_) if is_beyond || is_behind_lease => {
                let (from, mark, awaited) = (batch.until, run.sequenced, run.deferral.awaited());
                let leased = Leased { from, can_run_out: false, mark, awaited };
                batch.leased.get_or_insert(leased).can_run_out |= is_beyond;
                if is_beyond {
                    self.run.leases.until = batch.until.next();
                }
                true
            }
            _ => true,
        }
    }

    /// Takes back the blocks from `position` on, where every rank has stopped. Patches and templates
    /// stay in their places, since they do not depend on how many blocks have run.
    pub fn recall(&mut self, position: Position, cx: &mut Applying) {
        let first = self.run.batches.partition_point(|batch| batch.until <= position);
        let Some((mark, awaited)) = self.place_of_leased_block(first, position) else { return };
        let run = &mut self.run;
        run.batches.range_mut(first..).for_each(|batch| Arc::make_mut(batch).mark = mark);
        (run.sequenced, run.leases.recalled) = (mark, position..run.next);
        run.deferral.move_to(awaited);
        run.untimed_from = Some(mark.blocks);
        run.placed_at = run.placed_at.min(mark.iteration);
        run.values_unseen = run.values_unseen.min(mark.value);
        // It is safe to exchange halos again, and to save more fields than need be.
        run.halos = Default::default();
        self.checkpoints.manifest_mut().mark_none_dead();
        self.exports.on_recalled(mark.statement);
        if self.checkpoints.withdraw_after(position) {
            cx.effects.push(Effect::CheckpointWithdrawn(self.id));
        }
        self.order_deferred_checkpoint(cx);
    }

    /// Where the sequencer was at the block with this position, if that can still be recalled.
    fn place_of_leased_block(&self, batch: usize, position: Position) -> Option<(Mark, Awaited)> {
        let batch =
            self.run.batches.get(batch).filter(|_| position >= self.run.leases.recalled.end)?;
        let Leased { from, mut mark, mut awaited, .. } = batch.leased?;
        let is_leased_block =
            |it: &&Entry| it.position >= from && matches!(it.order, Order::Instantiate(_));
        let before =
            batch.common.iter().filter(is_leased_block).position(|it| it.position == position)?;
        let blocks = mark.blocks + before as u64;
        loop {
            let (statement, next) = self.history.read(mark)?;
            if next.blocks > blocks {
                return Some((mark, awaited));
            }
            (mark, awaited) = (next, awaited.after(&statement));
        }
    }
}
