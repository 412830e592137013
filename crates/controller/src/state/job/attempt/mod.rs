//! One attempt's orders, kept from when they are sequenced until they are committed.
//!
//! Only this module and those in it change a [`Run`].

mod commit;
mod deferral;
mod ghost_zones;
mod membership;
mod patches;
mod pause;
mod recall;
mod saving;
mod sequencer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, Schema, Structure, ValueId};
use stencil_protocol::client::Fetch;
use stencil_protocol::worker::{Entry, Order};
use stencil_protocol::{CheckpointId, Epoch, Position, RankId};
use stencil_template::{Cache, CurrentHalos, Template};

pub(crate) use self::saving::HISTORY_BYTES_MAX;
use crate::state::parts::allocation::Rank;
use crate::state::parts::history::Mark;
use crate::state::{Horizon, Unsaved};

/// The state of one attempt. A rollback replaces all of it.
#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    /// Whether the ranks have their shares. Until then, changes of structure make no orders.
    pub placed: bool,
    /// When they were given them.
    pub placed_ms: u64,
    /// Whether the job started again only to take a new placement, and not because of a fault.
    pub is_for_patch: bool,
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
    /// How many links and members the patches have had since every patch was last committed.
    patched_links: u64,
    /// The iteration in which partitions last moved, or in which the attempt began.
    pub placed_at: Iteration,
    /// As last logged.
    pub horizon: Option<Horizon>,
    pub unsaved: Unsaved,
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    pub deferral: deferral::Deferral,
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    pub leases: Leases,
    /// The latest checkpoint for which the job has paused.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    paused_for: Option<CheckpointId>,
    /// A fetch that waits for the sequencer.
    fetch: Option<Fetch>,
    /// How many batches have had blocks. The first are small, since nobody knows their cost yet.
    block_batches: u32,
    /// In a job with a cap on lost work, how many blocks precede the latest that was of a new kind,
    /// or the first that was recalled.
    pub untimed_from: Option<u64>,
    /// The latest rank to join never saw the values below this.
    values_unseen: ValueId,
    cache: Cache,
    halos: CurrentHalos,
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    ghost_zones: ghost_zones::Announced,
}

/// What an attempt with a cap on lost work keeps of its leases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Leases {
    /// The ranks stop at no block of a batch that begins here or later.
    until: Position,
    /// The end of the latest change of structure.
    changed: Position,
    /// The orders that the latest recall covers.
    pub recalled: Range<Position>,
}

/// Where a batch's lease begins, and where the sequencer was then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Leased {
    from: Position,
    /// If not, its blocks are near enough to need no lease, and only keep behind those that do.
    can_run_out: bool,
    mark: Mark,
    awaited: deferral::Awaited,
}

impl Run {
    pub(super) fn starting_at(mark: Mark, structure: Arc<Structure>) -> Self {
        let placed_at = mark.iteration;
        Self { sequenced: mark, committed_mark: mark, placed_at, structure, ..Self::default() }
    }

    /// Has the sequencer order this fetch once it is there, in place of any other.
    pub(super) fn set_fetch(&mut self, fetch: Option<Fetch>) {
        self.fetch = fetch;
    }

    /// The batches with orders that end after `position`.
    pub fn batches_after(&self, position: Position) -> impl Iterator<Item = &Batch> {
        let first = self.batches.partition_point(|batch| batch.until <= position);
        self.batches.range(first..).map(|batch| &**batch).filter(|batch| batch.from < batch.until)
    }

    /// At least as many links and members as there are in the patches that are not committed.
    pub(super) fn links_ahead(&self) -> u64 {
        if self.patched > self.committed { self.patched_links } else { 0 }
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
    /// The orders for every rank.
    pub common: Vec<Entry>,
    pub private: BTreeMap<RankId, Vec<Entry>>,
    pub joining: Option<Joining>,
    leavers: Vec<RankId>,
    pub values_logged: ValueId,
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    leased: Option<Leased>,
}

/// The ranks whose first batch this is, and what they have missed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Joining {
    pub ranks: BTreeSet<RankId>,
    pub schema: Schema,
    pub templates: Vec<Arc<Template>>,
    /// Whether their partitions come from the saved checkpoint.
    pub restores: bool,
}

impl Batch {
    /// Whether this rank has anything to do in it.
    pub fn concerns(&self, id: RankId, rank: &Rank) -> bool {
        let assigned = rank.joined <= self.from && rank.left.is_none_or(|end| self.from < end);
        (assigned && !self.common.is_empty()) || self.private.contains_key(&id)
    }

    /// One rank's orders.
    pub fn entries_of(&self, rank: RankId) -> Vec<Entry> {
        let mut entries = self.common.clone();
        if let Some(private) = self.private.get(&rank) {
            entries.extend_from_slice(private);
            entries.sort_by_key(|entry| entry.position);
        }
        entries
    }

    fn push_common(&mut self, epoch: Epoch, order: Order) {
        self.common.push(Entry { position: self.until, epoch, order });
        self.until = self.until.next();
    }

    /// Appends an order for each of some ranks. The orders share one position, and no position is
    /// used if there are no orders.
    fn push_private(&mut self, epoch: Epoch, orders: impl IntoIterator<Item = (RankId, Order)>) {
        let position = self.until;
        for (rank, order) in orders {
            self.private.entry(rank).or_default().push(Entry { position, epoch, order });
            self.until = position.next();
        }
    }
}
