//! Which task goes first (`journal/latency.md`).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use stencil_model::PartitionId;
use stencil_protocol::MemberId;

use crate::engine::grain::Portion;
use crate::engine::load::{Burden, TIGHT_SLACK};
use crate::engine::partition::Partition;
use crate::engine::tape::{Cursor, Tape, Work};

/// Partitions that need a core.
#[derive(Default)]
pub struct ReadyQueue(BinaryHeap<Reverse<Urgency>>);

/// The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Urgency {
    /// Sends and moves come before kernels: they are short, and others wait for them.
    runs_kernel: bool,
    /// Then the oldest.
    cursor: Cursor,
    /// Then the edges and bands of tiles, which are divided because others wait for them.
    is_whole: bool,
    /// Then those that can least afford to wait.
    has_slack: bool,
    /// Then those whose halos have the network to cross,
    interior: bool,
    /// with those for one worker together, so that their halos can share a packet.
    peer: Option<MemberId>,
    id: PartitionId,
}

impl ReadyQueue {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, partition: &Partition, tape: &Tape, burden: &Burden) {
        let Partition { id, cursor, .. } = *partition;
        let peer = partition.peers().first().copied();
        self.0.push(Reverse(Urgency {
            runs_kernel: tape.get(cursor).is_some_and(|step| matches!(step.work, Work::Launch(..))),
            cursor,
            is_whole: partition.grain.next() == Portion::Whole,
            has_slack: burden.slack(&partition.luggage.load) >= TIGHT_SLACK,
            interior: peer.is_none(),
            peer,
            id,
        }));
    }

    pub fn pop(&mut self) -> Option<(PartitionId, Cursor)> {
        self.0.pop().map(|Reverse(first)| (first.id, first.cursor))
    }
}
