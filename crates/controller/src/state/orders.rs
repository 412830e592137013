//! One attempt's orders, kept from when they are sequenced until they are committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Schema, Structure, ValueId};
use stencil_protocol::worker::{Entry, Grant, Order};
use stencil_protocol::{Epoch, MemberId, Position, Seat};
use stencil_template::{Cache, CurrentHalos, Template};

use super::checkpoints::Cut;
use super::crew::Member;
use super::history::Mark;
use super::{Fetch, Horizon};

/// The state of one attempt. A rollback replaces all of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    /// Whether the members have their shares. Until then, changes of structure make no orders.
    pub placed: bool,
    /// How far the history is sequenced, and the structure there.
    pub sequenced: Mark,
    pub structure: Arc<Structure>,
    /// The position of the next order.
    pub next: Position,
    /// Every order before this is committed, and so is every statement before `committed_mark`.
    pub committed: Position,
    pub committed_mark: Mark,
    /// The orders from `committed` to `next`.
    pub batches: VecDeque<Arc<Batch>>,
    /// The end of the latest patch.
    pub patched: Position,
    /// The checkpoint that is being written.
    pub pending: Option<Cut>,
    /// How many of the next checkpoints must not rely on later statements.
    pub self_contained_checkpoints: u32,
    /// As last logged.
    pub horizon: Option<Horizon>,
    /// A fetch that waits for the sequencer.
    pub(super) fetch: Option<Fetch>,
    /// How many batches have had blocks. The first are small, since nobody knows their cost yet.
    pub(super) block_batches: u32,
    /// The latest member to join never saw the values below this.
    pub(super) values_unseen: ValueId,
    pub(super) cache: Cache,
    pub(super) halos: CurrentHalos,
}

impl Run {
    pub(super) fn starting_at(mark: Mark, structure: Arc<Structure>) -> Self {
        Self { sequenced: mark, committed_mark: mark, structure, ..Self::default() }
    }

    /// The batches with orders that end after `position`.
    pub fn batches_after(&self, position: Position) -> impl Iterator<Item = &Batch> {
        let first = self.batches.partition_point(|batch| batch.until <= position);
        self.batches.range(first..).map(|batch| &**batch).filter(|batch| batch.from < batch.until)
    }

    /// How many blocks are sequenced and not committed.
    pub fn blocks_ahead(&self) -> u64 {
        self.sequenced.blocks - self.committed_mark.blocks
    }
}

/// The orders of one grant. Membership does not change inside a batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub from: Position,
    /// The same as `from` if its statements made no orders.
    pub until: Position,
    /// How far the history was sequenced when it ended.
    pub mark: Mark,
    /// The orders for every member.
    pub common: Vec<Entry>,
    pub private: BTreeMap<MemberId, Vec<Entry>>,
    pub joining: Option<Joining>,
    pub(super) leavers: Vec<MemberId>,
    pub(super) values_logged: ValueId,
}

/// The members whose first batch this is, and what they have missed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Joining {
    pub members: BTreeSet<MemberId>,
    pub schema: Schema,
    pub templates: Vec<Arc<Template>>,
    /// Whether their partitions come from the saved checkpoint.
    pub restores: bool,
}

impl Batch {
    /// Whether this member has anything to do in it.
    pub fn concerns(&self, id: MemberId, member: &Member) -> bool {
        let seated = member.joined <= self.from && member.left.is_none_or(|end| self.from < end);
        (seated && !self.common.is_empty()) || self.private.contains_key(&id)
    }

    /// One member's view of it, for a member whose grants so far end at `from`.
    pub fn grant(&self, seat: Seat, from: Position) -> Grant {
        let mut entries = self.common.clone();
        if let Some(private) = self.private.get(&seat.member) {
            entries.extend_from_slice(private);
            entries.sort_by_key(|entry| entry.position);
        }
        Grant { seat, from, until: self.until, values_logged: self.values_logged, entries }
    }

    pub(super) fn push_common(&mut self, epoch: Epoch, order: Order) {
        self.common.push(Entry { position: self.until, epoch, order });
        self.until = self.until.next();
    }

    /// Takes one position for all of them, or none if there are none.
    pub(super) fn push_private(
        &mut self,
        epoch: Epoch,
        orders: impl IntoIterator<Item = (MemberId, Order)>,
    ) {
        let position = self.until;
        for (member, order) in orders {
            self.private.entry(member).or_default().push(Entry { position, epoch, order });
            self.until = position.next();
        }
    }
}
