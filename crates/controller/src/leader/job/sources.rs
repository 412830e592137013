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
/// One that has shed all counts as if it shed that many more.
const HANDICAP: usize = 4;

#[derive(Default)]
pub struct Sources {
    /// The batches before this have had their advice.
    advised: (Attempt, Position),
    /// The end of the latest patch that had some, and when, until the ranks have finished it.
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
        if job.run.patched <= advised || job.checkpoints.replicated().is_none() {
            return;
        }
        let manifest = &job.checkpoints.manifest;
        for batch in job.run.batches_after(advised) {
            let (mut gains, mut queues) = (Vec::new(), BTreeMap::new());
            for (rank, entry) in
                batch.private.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, it)))
            {
                let (Order::Patch(patch), Some(it)) = (&entry.order, job.allocation.get(rank))
                else {
                    continue;
                };
                let moved = patch.share.arrivals.iter().filter(|it| it.from.is_some());
                let moved = Vec::from_iter(moved.map(|it| it.partition));
                let shed = patch.share.departures.len().saturating_sub(moved.len());
                *queues.entry((&it.info.name.machine, None)).or_default() += HANDICAP * shed;
                gains.push((job.assignment(rank), entry.position, &it.info, moved));
            }
            for (rank, worker) in job.allocation.staying() {
                if job.placement.partitions(rank).is_empty() {
                    *queues.entry((&worker.name.machine, None)).or_default() += HANDICAP * HANDICAP;
                }
            }
            for (assignment, position, worker, moved) in gains {
                let reads =
                    inventory.plan_reads(manifest, &worker.name.machine, &moved, &mut queues);
                let reads = reads.ok().filter(|reads| !reads.is_empty());
                if let Some((conn, reads)) = registry.session(worker).zip(reads) {
                    out.tell_worker(conn, ToWorker::Sources(assignment, position, reads));
                    self.timed = Some(((job.attempt, batch.until), now_ms));
                }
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
