//! A placement as it would be after some moves, without a copy of it.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::iter::Peekable;

use stencil_model::PartitionId;

use crate::{Capacity, MemberId, Move, PlacementError, Planner, Rearrangement};

/// A plan in the making.
#[derive(Clone)]
pub(crate) struct Draft<'a> {
    pub(super) planner: Planner<'a>,
    plan: Rearrangement,
    owners: BTreeMap<PartitionId, MemberId>,
    /// The members that have been looked at. These tallies override the placement's.
    tallies: BTreeMap<MemberId, Tally>,
    /// Those of them that stay, by [`Tally::next_level`].
    by_level: BTreeSet<(u64, MemberId)>,
    /// The placement's own index, less a prefix that has been looked at.
    unseen: Peekable<btree_set::Iter<'a, (u64, MemberId)>>,
}

/// What a member would hold.
#[derive(Clone, Copy)]
pub(super) struct Tally {
    pub capacity: Capacity,
    pub fill: u64,
    pub bytes: u64,
}

impl Tally {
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

    pub(super) fn owner(&self, partition: PartitionId) -> Option<MemberId> {
        self.owners.get(&partition).copied().or_else(|| self.planner.placement.owner(partition))
    }

    pub(super) fn is_moved(&self, partition: PartitionId) -> bool {
        self.owners.contains_key(&partition)
    }

    pub(super) fn moved(&self) -> usize {
        self.owners.len()
    }

    pub(super) fn is_leaving(&self, member: MemberId) -> bool {
        self.plan.leave.contains(&member)
    }

    pub(super) fn tally(&self, id: MemberId) -> Tally {
        self.tallies.get(&id).copied().unwrap_or_else(|| {
            let member = &self.planner.placement.members[&id];
            Tally { capacity: member.capacity, fill: member.fill, bytes: (self.planner.held)(id) }
        })
    }

    pub(super) fn fits(&self, Move { partition, to }: Move) -> bool {
        let tally = self.tally(to);
        tally.capacity.holds(tally.bytes + self.planner.bytes(partition))
    }

    pub(super) fn join(&mut self, member: MemberId, capacity: Capacity) {
        self.plan.join.insert(member, capacity);
        self.tallies.insert(member, Tally { capacity, fill: 0, bytes: 0 });
        self.update(member, |_| ());
    }

    pub(super) fn leave(&mut self, member: MemberId) {
        self.plan.leave.insert(member);
        self.update(member, |_| ());
    }

    pub(super) fn assign(&mut self, partition: PartitionId, to: MemberId) {
        let bytes = self.planner.bytes(partition);
        if let Some(from) = self.owner(partition) {
            self.update(from, |tally| {
                tally.fill = tally.fill.saturating_sub(1);
                tally.bytes = tally.bytes.saturating_sub(bytes);
            });
        }
        self.update(to, |tally| (tally.fill, tally.bytes) = (tally.fill + 1, tally.bytes + bytes));
        self.owners.insert(partition, to);
    }

    pub(super) fn update(&mut self, member: MemberId, change: impl FnOnce(&mut Tally)) {
        let mut tally = self.tally(member);
        self.by_level.remove(&(tally.next_level(), member));
        change(&mut tally);
        self.tallies.insert(member, tally);
        if !self.is_leaving(member) {
            self.by_level.insert((tally.next_level(), member));
        }
    }

    /// The least loaded member that stays and is `suitable`.
    pub(super) fn lightest(
        &mut self,
        suitable: impl Fn(&Self, MemberId) -> bool,
    ) -> Option<MemberId> {
        let mut best = self.by_level.iter().copied().find(|&(_, member)| suitable(self, member));
        while let Some(&entry) = self.unseen.next_if(|&&entry| best.is_none_or(|b| entry < b)) {
            if !self.tallies.contains_key(&entry.1) {
                self.update(entry.1, |_| ());
                best = Some(entry).filter(|_| suitable(self, entry.1)).or(best);
            }
        }
        best.map(|(_, member)| member)
    }

    /// Checks that no member has grown beyond its memory.
    pub(super) fn check_memory(&self) -> Result<(), PlacementError> {
        for (&member, &Tally { capacity, bytes, .. }) in &self.tallies {
            if !capacity.holds(bytes) && bytes > (self.planner.held)(member) {
                let limit = capacity.memory_bytes;
                return Err(PlacementError::OutOfMemory { member, needed: bytes, limit });
            }
        }
        Ok(())
    }
}
