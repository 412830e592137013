//! The partitions that wait for one core, and the order in which they get it (`journal/latency.md`).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashSet;
use stencil_model::{KernelId, PartitionId};

use crate::engine::TaskKind;
use crate::engine::context::Context;
use crate::engine::load::TIGHT_SLACK;
use crate::engine::partition::Partition;

/// A partition goes depth first only if it has this much slack (`journal/cache-scheduling.md`).
/// With less, the older tasks that it delays would soon leave cores idle.
const DEPTH_FIRST_SLACK_MIN: f32 = 16.0;

#[derive(Default)]
pub struct Queue {
    /// Whether the run goes on. If not, the queue counts as empty.
    pub is_open: bool,
    /// Partitions that may be able to walk on.
    pub woken: Vec<PartitionId>,
    /// Those that have a task, by [`urgency`]. If it is the partition's first of a kernel that may be
    /// bound to threads, that kernel is named too.
    pub ready: BinaryHeap<Reverse<(u64, PartitionId, Option<KernelId>)>>,
    /// Those that wait for a value.
    pub parked: Vec<PartitionId>,
    /// Those that have no step to take on the tape.
    pub idle: FxHashSet<PartitionId>,
    /// The version of the tape for which the parked and idle partitions were last woken.
    pub woken_for: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        if self.is_open { self.woken.len() + self.ready.len() } else { 0 }
    }

    /// That of its first entry. A walk is short and may yield any task, so it comes first.
    pub fn urgency(&self) -> u64 {
        self.ready.peek().filter(|_| self.woken.is_empty()).map_or(0, |first| first.0.0)
    }

    /// Whether other cores must leave it alone for now, since its first task must run at home.
    pub fn is_reserved(&self, context: &Context) -> bool {
        let kernel = self.ready.peek().and_then(|first| first.0.2);
        kernel.is_some_and(|it| context.may_be_bound_to_threads(it))
    }

    /// A core that borrows takes a ready task if there is one, and leaves the walks to the owner.
    pub fn pop(&mut self, is_borrowed: bool) -> Option<PartitionId> {
        if !self.is_open {
            None
        } else if self.woken.is_empty() || (is_borrowed && !self.ready.is_empty()) {
            self.ready.pop().map(|Reverse((_, id, _))| id)
        } else {
            self.woken.pop()
        }
    }
}

/// The priority of a task of a partition that has this [slack](crate::engine::load::WorkerLoad::slack).
/// The least goes first. It `is_hot` if the task would best follow the partition's last one at once.
pub fn urgency(partition: &Partition, kind: TaskKind, slack: f32, is_hot: bool) -> u64 {
    let (may_go_deep, peer) = (slack >= DEPTH_FIRST_SLACK_MIN, partition.peers().first());
    let fields_and_widths = [
        // Sends come before kernels: they are short, and others wait for them.
        (u64::from(kind != TaskKind::Send), 1),
        // Then a partition that goes depth first: it has just run, so its fields are in the cache.
        (u64::from(!(may_go_deep && is_hot)), 1),
        // Then the oldest.
        (partition.cursor.0, 42),
        // Then the edges of tiles, which are computed first because others wait for them.
        (u64::from(kind != TaskKind::Edges), 1),
        // Then those that can least afford to wait.
        (u64::from(slack >= TIGHT_SLACK), 1),
        // Then those whose halos have the network to cross,
        (u64::from(peer.is_none()), 1),
        // with those for one worker together, so that their halos can share a packet.
        (peer.map_or(0, |rank| rank.0.into()), 16),
        // Among tiles that may go depth first, then those of one colour of a checkerboard. The others
        // then find the halos for two steps in a row.
        (u64::from(may_go_deep && partition.is_white), 1),
    ];
    fields_and_widths.iter().fold(0, |key, (field, bits)| key << bits | field & ((1 << bits) - 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::tape::Cursor;

    #[test]
    fn only_a_partition_with_much_slack_goes_before_older_tasks() {
        let goes_first = |slack, is_hot| {
            let [old, new] = [0, 1].map(|id| Partition::new(PartitionId(id), Cursor(id.into())));
            urgency(&new, TaskKind::Launch, slack, is_hot)
                < urgency(&old, TaskKind::Launch, slack, false)
        };
        let firsts = [goes_first(20.0, true), goes_first(20.0, false), goes_first(2.0, true)];
        assert_eq!(firsts, [true, false, false]);
    }
}
