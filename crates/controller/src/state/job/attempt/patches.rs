//! Applies a logged change of placement, and orders each rank that it touches to make its part.

use std::collections::BTreeSet;

use stencil_placement::{Patches, Routes, SharePatch};
use stencil_protocol::RankId;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{Order, Patch};
use stencil_template::Halos;

use super::Batch;
use crate::state::{Applying, Job, PlannedPatch};

impl Job {
    /// Changes the placement, and appends the ranks' patches as one order. Returns false, having
    /// changed nothing, if the plan is stale.
    pub fn apply_patch(&mut self, patch: PlannedPatch, cx: &Applying) -> bool {
        let PlannedPatch { base, mut plan, new_workers, reason } = patch;
        if plan.measured {
            // A driver may edit its graph more often than a plan can reach the log.
            let placement = &self.placement;
            plan.moves
                .retain(|it| placement.owner(it.partition).is_some() && placement.contains(it.to));
        }
        let current = self.run.placed
            && (plan.measured || base == self.placement.epoch())
            && plan.join == self.allocation.capacities(&new_workers)
            && new_workers.iter().all(|worker| self.allocation.id_of(&worker.name).is_none());
        if !current {
            return false;
        }
        let Ok(patches) = self.placement.rearrange(&self.run.structure, &plan) else {
            return false;
        };
        if patches.is_empty() {
            return true;
        }
        self.run.placed_at = self.run.sequenced.iteration;
        let mut batch = self.open_batch();
        if !new_workers.is_empty() {
            new_workers.into_iter().for_each(|worker| self.allocation.add(worker, batch.from));
            self.welcome(plan.join.keys().copied().collect(), false, &mut batch);
        }
        self.order_patches(patches, Vec::new(), &mut batch);
        batch.leavers = plan.leave.into_iter().collect();
        batch.leavers.iter().for_each(|&rank| self.allocation.dismiss(rank, batch.until));
        self.close_batch(batch);
        self.note_patch(plan.moves.len(), reason, cx);
        true
    }

    /// Has the job do without these ranks. If they have shares, a patch takes them out.
    pub fn shrink(&mut self, leaving: BTreeSet<RankId>, cx: &mut Applying) {
        let kept = self.allocation.staying().filter(|it| !leaving.contains(&it.0)).count();
        if kept > 0 && self.spec.workers.is_none() {
            self.allocation.set_strength(self.allocation.strength.min(kept));
        }
        if kept > 0 && !self.run.placed {
            leaving.into_iter().for_each(|rank| self.release(rank, cx));
        }
    }

    /// Moves partitions off the ranks that a new field would overfill. Workers allocate a field only
    /// when they first use it.
    pub(super) fn order_relief(&mut self, batch: &mut Batch, cx: &Applying) {
        let structure = &self.run.structure;
        let plan = self.placement.planner(structure, &|_| 0).relieve();
        let patches = self.placement.rearrange(structure, &plan).unwrap_or_default();
        if !patches.is_empty() {
            self.run.placed_at = self.run.sequenced.iteration;
            self.order_patches(patches, Vec::new(), batch);
            self.note_patch(
                plan.moves.len(),
                "their workers lack memory for a new field".into(),
                cx,
            );
        }
    }

    pub(super) fn order_patches(
        &mut self,
        patches: Patches,
        refresh: Vec<Halos>,
        batch: &mut Batch,
    ) {
        if patches.is_empty() {
            return;
        }
        self.run.patched_links =
            self.run.links_ahead() + patches.values().map(links_in).sum::<u64>();
        let address = |id| Some((id, self.allocation.get(id)?.info.address));
        let orders = patches.into_iter().map(|(rank, share)| {
            let addresses = share.ranks().into_iter().filter_map(address).collect();
            (rank, Order::Patch(Box::new(Patch { share, addresses, refresh: refresh.clone() })))
        });
        batch.push_private(self.placement.epoch(), orders);
        self.run.patched = batch.until;
    }

    pub(super) fn note_patch(&mut self, partitions: usize, reason: String, cx: &Applying) {
        let (epoch, partitions) = (self.placement.epoch(), partitions as u64);
        let patched = EventKind::Patched { epoch, partitions, reason };
        self.events.push(cx.time_ms, self.run.sequenced.iteration, patched);
    }
}

/// The size of a patch, counted as [`Limit::LINKS`](stencil_model::Limit::LINKS) is.
fn links_in(patch: &SharePatch) -> u64 {
    let size = |Routes { links, members, .. }: &Routes| {
        links.iter().map(|links| 1 + links.len() as u64).sum::<u64>() + members.len() as u64 / 4
    };
    let arriving = patch.arrivals.iter().map(|arrival| &arrival.routes);
    arriving.chain(patch.relinks.iter().map(|(_, routes)| routes)).map(size).sum()
}
