//! A placement as it would be after some moves, without a copy of it.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::iter::Peekable;

use stencil_model::PartitionId;

use crate::{Capacity, Move, Planner, RankId, Rearrangement};

/// A plan in the making.
#[derive(Clone)]
pub(super) struct Draft<'a> {
    pub(super) planner: Planner<'a>,
    plan: Rearrangement,
    owners: BTreeMap<PartitionId, RankId>,
    /// The ranks that have been looked at. These tallies override the placement's.
    tallies: BTreeMap<RankId, Tally>,
    /// Those of them that stay and are not full, by [`Tally::next_level`].
    by_level: BTreeSet<(u64, RankId)>,
    /// The placement's own index, less a prefix that has been looked at.
    unseen: Peekable<btree_set::Iter<'a, (u64, RankId)>>,
}

/// What a rank would hold.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub capacity: Capacity,
    pub fill: u64,
    pub bytes: u64,
}

impl Tally {
    /// Adds a partition of this size.
    pub fn gain(&mut self, bytes: u64) {
        (self.fill, self.bytes) = (self.fill + 1, self.bytes.saturating_add(bytes));
    }

    /// The level that one more partition would bring it to.
    pub fn next_level(self) -> u64 {
        self.capacity.level(self.fill + 1)
    }
}

impl<'a> Draft<'a> {
    pub fn new(planner: Planner<'a>) -> Self {
        Self {
            planner,
            plan: Rearrangement::default(),
            owners: BTreeMap::new(),
            tallies: BTreeMap::new(),
            by_level: BTreeSet::new(),
            unseen: planner.placement.by_level.iter().peekable(),
        }
    }

    pub fn finish(self) -> Rearrangement {
        let moves = self.owners.into_iter().map(|(partition, to)| Move { partition, to });
        let moves = moves.filter(|m| self.planner.placement.owner(m.partition) != Some(m.to));
        Rearrangement { moves: moves.collect(), ..self.plan }
    }

    pub(super) fn owner(&self, partition: PartitionId) -> Option<RankId> {
        self.owners.get(&partition).copied().or_else(|| self.planner.placement.owner(partition))
    }

    pub(super) fn is_moved(&self, partition: PartitionId) -> bool {
        self.owners.contains_key(&partition)
    }

    pub(super) fn moved(&self) -> usize {
        self.owners.len()
    }

    pub(super) fn is_leaving(&self, rank: RankId) -> bool {
        self.plan.leave.contains(&rank)
    }

    pub(super) fn tally(&self, id: RankId) -> Tally {
        self.tallies.get(&id).copied().unwrap_or_else(|| {
            let rank = &self.planner.placement.ranks[&id];
            Tally { capacity: rank.capacity, fill: rank.fill, bytes: self.planner.held(id) }
        })
    }

    pub(super) fn fits(&self, Move { partition, to }: Move) -> bool {
        let tally = self.tally(to);
        !(self.planner.is_avoided)(to)
            && tally.capacity.holds(tally.bytes.saturating_add(self.planner.bytes(partition)))
    }

    /// Whether `rank` has the memory for one more of the smallest partitions.
    pub(super) fn has_room(&self, rank: RankId) -> bool {
        let tally = self.tally(rank);
        tally.capacity.holds(tally.bytes.saturating_add(self.planner.declared_bytes))
    }

    pub(super) fn join(&mut self, rank: RankId, capacity: Capacity) {
        self.plan.join.insert(rank, capacity);
        self.tallies.insert(rank, Tally { capacity, fill: 0, bytes: 0 });
        self.update(rank, |_| ());
    }

    pub(super) fn leave(&mut self, rank: RankId) {
        self.plan.leave.insert(rank);
        self.update(rank, |_| ());
    }

    pub(super) fn assign(&mut self, partition: PartitionId, to: RankId) {
        let bytes = self.planner.bytes(partition);
        if let Some(from) = self.owner(partition) {
            self.update(from, |tally| {
                tally.fill = tally.fill.saturating_sub(1);
                tally.bytes = tally.bytes.saturating_sub(bytes);
            });
        }
        self.update(to, |tally| tally.gain(bytes));
        self.owners.insert(partition, to);
    }

    pub(super) fn update(&mut self, rank: RankId, change: impl FnOnce(&mut Tally)) {
        let mut tally = self.tally(rank);
        self.by_level.remove(&(tally.next_level(), rank));
        change(&mut tally);
        self.tallies.insert(rank, tally);
        if !self.is_leaving(rank) && self.has_room(rank) {
            self.by_level.insert((tally.next_level(), rank));
        }
    }

    /// The least loaded rank that stays and is `suitable`.
    pub(super) fn lightest(&mut self, suitable: impl Fn(&Self, RankId) -> bool) -> Option<RankId> {
        let mut best = self.by_level.iter().copied().find(|&(_, rank)| suitable(self, rank));
        while let Some(&entry) = self.unseen.next_if(|&&entry| best.is_none_or(|b| entry < b)) {
            if !self.tallies.contains_key(&entry.1) {
                self.update(entry.1, |_| ());
                best = Some(entry).filter(|_| suitable(self, entry.1)).or(best);
            }
        }
        best.map(|(_, rank)| rank)
    }
}
