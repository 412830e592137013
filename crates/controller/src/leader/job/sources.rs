//! Tells the ranks that gain partitions in a patch where stores hold them (`journal/moves-by-reference.md`).
//!
//! This is only advice. Old owners say which saved fields are still true, and send all that is not read.

use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_placement::Rearrangement;
use stencil_protocol::worker::{Order, ToWorker};
use stencil_protocol::{Attempt, Position, RankId};

use crate::leader::turn::Turn;

/// A machine that sheds partitions is probably slow. For each one it is passed over for so many reads.
/// One that has shed all is asked last.
const HANDICAP: usize = 4;
const READ_AHEAD_EVERY_MS: u64 = 500;

/// A partition, its old owner and its new one, and the position of its patch unless that is only planned.
type Move = (PartitionId, RankId, RankId, Option<Position>);

#[derive(Default)]
pub struct Sources {
    /// The batches before this have had their advice.
    advised: (Attempt, Position),
    read_ahead_at_ms: u64,
}

impl Sources {
    /// Call it before new batches are granted.
    pub fn advise(&mut self, turn: &mut Turn) {
        let (job, mut moves) = (turn.job, Vec::new());
        let (attempt, advised) = std::mem::replace(&mut self.advised, (job.attempt, job.run.next));
        let advised = if attempt == job.attempt { advised } else { Position(0) };
        let entries = job.run.batches_after(advised).flat_map(|it| &it.private);
        for (id, entry) in entries.flat_map(|(&id, all)| all.iter().map(move |it| (id, it))) {
            if let Order::Patch(patch) = &entry.order {
                let (arrivals, at) = (patch.share.arrivals.iter(), Some(entry.position));
                moves.extend(arrivals.filter_map(|it| Some((it.partition, it.from?, id, at))));
            }
        }
        if !moves.is_empty() {
            // A patch for a pause is logged just before the acknowledgement, so that no block precedes it.
            let is_whole = || turn.inventory.safety(&job.checkpoints.manifest).is_some();
            tell(moves, job.is_paused_for_save() && is_whole(), turn);
        }
    }

    /// Has the new owners in the `plan` for a pause read whatever its save is done with
    /// (`journal/reading-ahead.md`).
    pub fn read_ahead(&mut self, plan: &Rearrangement, turn: &mut Turn) {
        if turn.now.ms >= self.read_ahead_at_ms {
            self.read_ahead_at_ms = turn.now.ms + READ_AHEAD_EVERY_MS;
            let (moves, placement) = (plan.moves.iter(), &turn.job.placement);
            let moves = moves
                .filter_map(|it| Some((it.partition, placement.owner(it.partition)?, it.to, None)));
            tell(moves.collect(), true, turn);
        }
    }
}

/// Sends the advice for `moves`. It is for the pending checkpoint, or else for the saved one.
fn tell(moves: Vec<Move>, is_for_pending: bool, turn: &mut Turn) {
    let Turn { job, registry, inventory, out, .. } = turn;
    let mut manifest = job.checkpoints.manifest.clone();
    if is_for_pending {
        manifest.pending().map(|id| manifest.acknowledge(id));
    } else if job.checkpoints.replicated().is_none() {
        return;
    }
    let (mut gains, mut queues) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (partition, from, to, position) in moves {
        gains.entry((to, position)).or_default().push(partition);
        if let Some(rank) = job.allocation.get(from) {
            *queues.entry((&rank.info.name.machine, None)).or_default() += HANDICAP;
        }
    }
    let emptied = job.allocation.staying().filter(|it| job.placement.partitions(it.0).is_empty());
    queues.extend(emptied.map(|(_, it)| ((&it.name.machine, None), usize::MAX / 2)));
    for ((id, position), moved) in gains {
        let Some(worker) = job.allocation.get(id).map(|it| &it.info) else { continue };
        let (mut reads, _) =
            inventory.plan_reads(&manifest, &worker.name.machine, &moved, &mut queues);
        reads.retain(|it| position.is_some() || inventory.is_replicated(it.pack));
        if let Some(conn) = registry.session(worker) {
            out.tell_worker(conn, ToWorker::Sources(job.assignment(id), position, reads));
        }
    }
}
