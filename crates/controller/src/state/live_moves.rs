//! Makes a planned patch in waves, whose partitions are copied before they move
//! (`journal/live-moves.md`).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_placement::{Migration, Rearrangement};
use stencil_protocol::live_move::{MoveTuning, Wave};
use stencil_protocol::worker::{Order, WorkerInfo};
use stencil_protocol::{MemberId, Position};

use super::{Applying, Job};

/// The live moves that are under way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LiveMoves {
    migration: Migration,
    /// The position of the current wave's order, and the ranks that copy partitions in it.
    wave: Position,
    sources: BTreeSet<MemberId>,
    reason: String,
}

impl LiveMoves {
    pub fn wave(&self) -> Position {
        self.wave
    }

    pub fn sources(&self) -> &BTreeSet<MemberId> {
        &self.sources
    }
}

impl Job {
    /// Lets the plan's new ranks join, and adds the rest of it to the live moves. Returns false,
    /// having changed nothing, if the plan is unsound.
    pub(super) fn move_live(
        &mut self,
        mut plan: Rearrangement,
        recruits: Vec<WorkerInfo>,
        reason: String,
        cx: &Applying,
    ) -> bool {
        if self.placement.check(&plan).is_err() {
            return false;
        }
        let join = std::mem::take(&mut plan.join);
        self.order_rearrangement(&Rearrangement { join, ..Rearrangement::default() }, recruits);
        let is_first = self.run.live_moves.is_none();
        let moves = self.run.live_moves.get_or_insert_default();
        moves.migration.add(plan);
        moves.reason = reason;
        if is_first {
            self.begin_wave(cx);
        }
        true
    }

    /// Moves the partitions of the wave at this position, and begins the next.
    pub(super) fn switch_wave(&mut self, wave: Position, cx: &Applying) {
        let Some(moves) = self.run.live_moves.as_mut().filter(|moves| moves.wave == wave) else {
            return;
        };
        let (plan, reason) = (moves.migration.end_wave(&self.placement), moves.reason.clone());
        self.make_patch(&plan, Vec::new(), reason, cx);
        self.begin_wave(cx);
    }

    /// Makes the moves that are left, in an attempt that is about to roll back. They cost nothing
    /// then, since every partition is read from the checkpoint.
    pub(super) fn finish_live_moves(&mut self, may_shrink: bool, cx: &Applying) {
        let Some(LiveMoves { mut migration, reason, .. }) = self.run.live_moves.take() else {
            return;
        };
        self.make_patch(&migration.all_moves(&self.placement), Vec::new(), reason, cx);
        if may_shrink {
            let plan = migration.departures(&self.placement, &self.run.structure);
            self.order_rearrangement(&plan, Vec::new());
        }
    }

    fn begin_wave(&mut self, cx: &Applying) {
        let Some(mut moves) = self.run.live_moves.take() else { return };
        let MoveTuning { sends_one_in, excess_one_in, .. } = MoveTuning::DEFAULT;
        let steps = moves.migration.begin_wave(&self.placement, sends_one_in, excess_one_in);
        if steps.is_empty() {
            let plan = moves.migration.departures(&self.placement, &self.run.structure);
            self.make_patch(&plan, Vec::new(), moves.reason, cx);
            return;
        }
        let address = |rank| self.crew.get(rank).map(|member| (rank, member.info.address));
        let mut parts = BTreeMap::<_, Wave>::new();
        for &(from, step) in &steps {
            let source = parts.entry(from).or_default();
            source.outgoing.push((step.partition, step.to));
            source.addresses.extend(address(step.to));
            let destination = parts.entry(step.to).or_default();
            destination.incoming.push((step.partition, from));
            destination.addresses.extend(address(from));
        }
        let mut batch = self.open_batch();
        (moves.wave, moves.sources) = (batch.from, steps.iter().map(|&(from, _)| from).collect());
        let orders = parts.into_iter().map(|(rank, part)| (rank, Order::Wave(Box::new(part))));
        batch.push_private(self.placement.epoch(), orders);
        self.close_batch(batch);
        self.run.live_moves = Some(moves);
    }
}
