//! Tells the ranks that gain partitions in a patch where stores hold them (`journal/moves-by-reference.md`).
//!
//! This is only advice. Old owners say which saved fields are still true, and send all that is not read.

use std::collections::BTreeMap;

use stencil_checkpoint::Inventory;
use stencil_protocol::worker::{Order, ToWorker};
use stencil_protocol::{Attempt, Position};

use crate::leader::{Output, Registry};
use crate::state::Job;

/// A machine that sheds partitions is probably slow. For each one it is passed over for so many reads.
/// One that has shed all is asked last.
const HANDICAP: usize = 4;

#[derive(Default)]
pub struct Sources {
    /// The batches before this have had their advice.
    advised: (Attempt, Position),
    /// The end of the latest patch with moves, and when it was granted, until the ranks have finished it.
    timed: Option<((Attempt, Position), u64)>,
}

impl Sources {
    /// Call it before new batches are granted.
    pub fn advise(
        &mut self,
        job: &Job,
        registry: &Registry,
        inventory: &Inventory,
        now_ms: u64,
        out: &mut Output,
    ) {
        let (attempt, advised) = std::mem::replace(&mut self.advised, (job.attempt, job.run.next));
        let advised = if attempt == job.attempt { advised } else { Position(0) };
        let entries = job.run.batches_after(advised).flat_map(|it| &it.private);
        let (mut gains, mut queues) = (Vec::new(), BTreeMap::new());
        for (id, entry) in entries.flat_map(|(&id, all)| all.iter().map(move |it| (id, it))) {
            if let (Order::Patch(patch), Some(rank)) = (&entry.order, job.allocation.get(id)) {
                let moved = patch.share.arrivals.iter().filter(|it| it.from.is_some());
                let moved = Vec::from_iter(moved.map(|it| it.partition));
                let shed = patch.share.departures.len().saturating_sub(moved.len());
                *queues.entry((&rank.info.name.machine, None)).or_default() += HANDICAP * shed;
                gains.extend((!moved.is_empty()).then_some((
                    id,
                    entry.position,
                    &rank.info,
                    moved,
                )));
            }
        }
        let Some(last) = gains.iter().map(|it| it.1).max() else { return };
        self.timed = Some(((job.attempt, last.next()), now_ms));
        let emptied =
            job.allocation.staying().filter(|it| job.placement.partitions(it.0).is_empty());
        queues.extend(emptied.map(|(_, it)| ((&it.name.machine, None), usize::MAX / 2)));
        // A patch for a pause is logged just before the acknowledgement, so that no block precedes it.
        let mut manifest = job.checkpoints.manifest.clone();
        if job.is_paused_for_save() && inventory.safety(&manifest).is_some() {
            manifest.pending().map(|id| manifest.acknowledge(id));
        } else if job.checkpoints.replicated().is_none() {
            return;
        }
        for (id, position, worker, moved) in gains {
            let reads = inventory.plan_reads(&manifest, &worker.name.machine, &moved, &mut queues);
            if let Some((conn, reads)) = registry.session(worker).zip(reads.ok()) {
                out.tell_worker(conn, ToWorker::Sources(job.assignment(id), position, reads));
            }
        }
    }

    /// Logs how long that patch took, once the ranks have `finished` the orders up to its end.
    pub fn time(&mut self, job: &Job, finished: Position, now_ms: u64) {
        let done = self.timed.take_if(|(end, _)| *end <= (job.attempt, finished));
        if let Some((_, began_ms)) = done.filter(|(end, _)| end.0 == job.attempt) {
            tracing::info!(job = %job.id, ms = now_ms - began_ms, "a patch is finished");
        }
    }
}
