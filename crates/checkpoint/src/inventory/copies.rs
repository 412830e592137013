//! The holders of each pack, indexed for the questions that are asked often.

mod testing;

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use stencil_model::FieldId;
use stencil_protocol::{CheckpointId, JobId, MachineName, PackId, ShardId};

use crate::COPIES;

/// The packs of one bundle in one checkpoint, which are needed or let go together.
pub type GroupId = (JobId, CheckpointId, FieldId);

#[derive(Clone, Debug, Default)]
pub struct Copies {
    groups: BTreeMap<GroupId, Group>,
    /// The packs with some copies but too few, and when to start making more.
    short: BTreeMap<PackId, u64>,
    /// What each disconnected machine held. These copies count for nothing.
    away: BTreeMap<MachineName, BTreeSet<PackId>>,
}

#[derive(Clone, Debug, Default)]
struct Group {
    packs: BTreeMap<ShardId, Entry>,
    /// How many of them have enough copies.
    full: usize,
}

/// A pack with at least one copy.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub bytes: u64,
    /// In the order of their names.
    pub holders: SmallVec<[MachineName; COPIES]>,
}

pub fn group_of(pack: PackId) -> GroupId {
    (pack.job, pack.checkpoint, pack.field)
}

impl Copies {
    pub fn get(&self, pack: PackId) -> Option<&Entry> {
        self.groups.get(&group_of(pack))?.packs.get(&pack.shard)
    }

    pub fn entries(&self, group: GroupId) -> impl Iterator<Item = &Entry> {
        self.groups.get(&group).into_iter().flat_map(|group| group.packs.values())
    }

    pub fn packs(&self, id @ (job, checkpoint, field): GroupId) -> impl Iterator<Item = PackId> {
        let shards = self.groups.get(&id).into_iter().flat_map(|group| group.packs.keys());
        shards.map(move |&shard| PackId { job, checkpoint, shard, field })
    }

    pub fn pack_count(&self, group: GroupId) -> usize {
        self.groups.get(&group).map_or(0, |group| group.packs.len())
    }

    pub fn full_count(&self, group: GroupId) -> usize {
        self.groups.get(&group).map_or(0, |group| group.full)
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    pub fn groups_of(&self, job: JobId) -> impl Iterator<Item = GroupId> {
        let from_first = self.groups.range((job, CheckpointId(0), FieldId(0))..);
        from_first.map(|(&group, _)| group).take_while(move |group| group.0 == job)
    }

    /// The packs with too few copies, and when the grace of each ends.
    pub fn short(&self) -> impl Iterator<Item = (PackId, u64)> {
        self.short.iter().map(|(&pack, &at_ms)| (pack, at_ms))
    }

    /// The disconnected machines that were last seen with any of these packs.
    pub fn away_with(&self, packs: &BTreeSet<PackId>) -> impl Iterator<Item = &MachineName> {
        self.away.iter().filter(|(_, held)| !held.is_disjoint(packs)).map(|(name, _)| name)
    }

    pub fn add(&mut self, pack: PackId, bytes: u64, holder: &MachineName, repair_at_ms: u64) {
        self.edit(pack, repair_at_ms, |entry| {
            entry.bytes = bytes;
            if let Err(place) = entry.holders.binary_search(holder) {
                entry.holders.insert(place, holder.clone());
            }
        });
    }

    pub fn remove(&mut self, pack: PackId, holder: &MachineName, repair_at_ms: u64) {
        self.edit(pack, repair_at_ms, |entry| entry.holders.retain(|it| it != holder));
    }

    pub fn set_away(&mut self, holder: &MachineName, packs: BTreeSet<PackId>, repair_at_ms: u64) {
        for &pack in &packs {
            self.remove(pack, holder, repair_at_ms);
        }
        self.away.insert(holder.clone(), packs);
    }

    /// A machine is back and its packs are added, so whatever else it held is lost for certain.
    pub fn forget_away(&mut self, holder: &MachineName) {
        for pack in self.away.remove(holder).unwrap_or_default() {
            if self.get(pack).is_some_and(|entry| !entry.holders.contains(holder)) {
                self.hasten(pack);
            }
        }
    }

    pub fn hasten(&mut self, pack: PackId) {
        self.short.entry(pack).and_modify(|at_ms| *at_ms = 0);
    }

    /// Forgets a group, and returns its packs.
    pub fn take_group(&mut self, id @ (job, checkpoint, field): GroupId) -> Vec<(PackId, Entry)> {
        let packs = self.groups.remove(&id).unwrap_or_default().packs.into_iter();
        let packs: Vec<_> =
            packs.map(|(shard, entry)| (PackId { job, checkpoint, shard, field }, entry)).collect();
        for (pack, _) in &packs {
            self.short.remove(pack);
        }
        packs
    }

    /// Stops remembering that disconnected machines hold packs which nobody needs.
    pub fn prune_away(&mut self, is_garbage: impl Fn(GroupId) -> bool) {
        self.away.retain(|_, packs| {
            packs.retain(|&pack| !is_garbage(group_of(pack)));
            !packs.is_empty()
        });
    }

    /// Changes an entry and fixes the indexes. A repair that is already set is never put off, or a
    /// flapping holder could keep it from happening.
    fn edit(&mut self, pack: PackId, repair_at_ms: u64, change: impl FnOnce(&mut Entry)) {
        let group = self.groups.entry(group_of(pack)).or_default();
        let entry = group.packs.entry(pack.shard).or_default();
        group.full -= usize::from(entry.holders.len() >= COPIES);
        change(entry);
        let count = entry.holders.len();
        group.full += usize::from(count >= COPIES);
        if (1..COPIES).contains(&count) {
            let at_ms = self.short.entry(pack).or_insert(repair_at_ms);
            *at_ms = repair_at_ms.min(*at_ms);
        } else {
            self.short.remove(&pack);
        }
        if count == 0 {
            group.packs.remove(&pack.shard);
            if group.packs.is_empty() {
                self.groups.remove(&group_of(pack));
            }
        }
    }
}
