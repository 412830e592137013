//! The map from partitions to members, and its indexes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{PartitionId, Structure};

use crate::owners::Owners;
use crate::tree::Tree;
use crate::{Arrival, Epoch, MemberId, Move, Routes, SharePatch};

/// What a worker offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// How many tasks it runs at once.
    pub cores: u32,
    /// How much it may hold. Zero if that is not known.
    pub memory_bytes: u64,
    /// The same for workers that share a machine. It only guides first placement.
    pub machine: u64,
}

impl Capacity {
    /// Whether there is memory for this many bytes.
    pub fn holds(self, bytes: u64) -> bool {
        self.memory_bytes == 0 || bytes <= self.memory_bytes
    }

    /// Its share of the work, relative to other workers.
    pub fn weight(self) -> u64 {
        self.cores.max(1).into()
    }

    /// Partitions for each core, in fixed point.
    pub(crate) fn level(self, partitions: u64) -> u64 {
        (partitions << 20) / self.weight()
    }
}

/// Workers, with what each offers.
pub type Members = BTreeMap<MemberId, Capacity>;

/// One patch, by the members that it touches. If it is empty, the epoch has not risen.
pub type Patches = BTreeMap<MemberId, SharePatch>;

/// A job's members, and the partitions that each holds.
///
/// Operations take the job's [`Structure`], whose partitions must be the ones placed here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub(crate) epoch: Epoch,
    pub(crate) owners: Owners,
    pub(crate) members: BTreeMap<MemberId, Member>,
    /// Members by the level that one more partition would bring them to.
    pub(crate) by_level: BTreeSet<(u64, MemberId)>,
    pub(crate) cores: u64,
    pub(crate) tree: Tree,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub capacity: Capacity,
    pub partitions: BTreeSet<PartitionId>,
    /// Its work, in average partitions. That is their count, until the balancer learns better.
    pub fill: u64,
}

impl Member {
    fn gain(&mut self, partition: PartitionId) {
        self.partitions.insert(partition);
        self.fill += 1;
    }

    fn lose(&mut self, partition: PartitionId) {
        self.partitions.remove(&partition);
        self.fill = if self.partitions.is_empty() { 0 } else { self.fill.saturating_sub(1) };
    }
}

impl Placement {
    /// How many patches there have been.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Who holds `partition`, if it is in the job.
    pub fn owner(&self, partition: PartitionId) -> Option<MemberId> {
        self.owners.get(partition).copied()
    }

    /// The members, in ascending order.
    pub fn members(&self) -> impl ExactSizeIterator<Item = MemberId> {
        self.members.keys().copied()
    }

    /// Whether `member` is in the job.
    pub fn contains(&self, member: MemberId) -> bool {
        self.members.contains_key(&member)
    }

    /// What `member` holds: nothing, if it is not in the job.
    pub fn partitions(&self, member: MemberId) -> &BTreeSet<PartitionId> {
        static NONE: BTreeSet<PartitionId> = BTreeSet::new();
        self.members.get(&member).map_or(&NONE, |member| &member.partitions)
    }

    /// What `member` offers. Panics if it is not in the job.
    pub fn capacity(&self, member: MemberId) -> Capacity {
        self.members[&member].capacity
    }

    /// The member at the top of the reduction tree.
    pub fn root(&self) -> Option<MemberId> {
        self.tree.root()
    }

    /// Every member's whole share, built from nothing. Costs O(job).
    pub fn shares(&self, structure: &Structure) -> Patches {
        let share = |(&id, member): (&MemberId, &Member)| {
            let arrivals = member.partitions.iter().map(|&p| self.arrival(structure, p, None));
            let branch = Some(self.tree.branch(id));
            (id, SharePatch { arrivals: arrivals.collect(), branch, ..SharePatch::default() })
        };
        self.members.iter().map(share).collect()
    }

    pub(crate) fn arrival(
        &self,
        structure: &Structure,
        partition: PartitionId,
        from: Option<MemberId>,
    ) -> Arrival {
        Arrival { partition, from, routes: self.routes(structure, partition) }
    }

    pub(crate) fn routes(&self, structure: &Structure, partition: PartitionId) -> Routes {
        // The structure's partitions are the ones placed here, and ours are quicker to look up.
        let exists = |tile| self.owners.get(tile).is_some();
        let links = structure.topologies().map(|t| structure.links_among(partition, t, exists));
        let links: Vec<_> = links.collect();
        let owners = links
            .iter()
            .map(|links| links.iter().map(|link| self.owners[link.neighbour]).collect())
            .collect();
        Routes { links, owners, sets: structure.sets_of(partition) }
    }

    /// Begins the next epoch, if there is anything to tell.
    pub(crate) fn seal(&mut self, patches: Patches) -> Patches {
        if !patches.is_empty() {
            self.epoch = self.epoch.next();
        }
        patches
    }

    /// Makes `moves`, and returns who had each partition.
    pub(crate) fn assign_all(&mut self, moves: &[Move]) -> Vec<Option<MemberId>> {
        let sources: Vec<_> = moves.iter().map(|m| self.owners.insert(m.partition, m.to)).collect();
        let losses =
            moves.iter().zip(&sources).filter_map(|(m, from)| Some(((*from)?, false, m.partition)));
        let mut changes: Vec<_> =
            moves.iter().map(|m| (m.to, true, m.partition)).chain(losses).collect();
        changes.sort_unstable();
        for changes in changes.chunk_by(|a, b| a.0 == b.0) {
            self.update(changes[0].0, |member| {
                for &(_, gains, partition) in changes {
                    if gains { member.gain(partition) } else { member.lose(partition) }
                }
            });
        }
        sources
    }

    /// Forgets `partition`, and returns who had it.
    pub(crate) fn unassign(&mut self, partition: PartitionId) -> Option<MemberId> {
        self.owners
            .remove(partition)
            .inspect(|&from| self.update(from, |member| member.lose(partition)))
    }

    /// Changes a member, and keeps the index in step.
    pub(crate) fn update(&mut self, id: MemberId, change: impl FnOnce(&mut Member)) {
        let member = self.members.get_mut(&id).expect("only members hold partitions");
        let fill = member.fill;
        change(member);
        if member.fill != fill {
            self.by_level.remove(&(member.capacity.level(fill + 1), id));
            self.by_level.insert((member.capacity.level(member.fill + 1), id));
        }
    }

    /// Adds a member with no partitions, and notes whose branches changed.
    pub(crate) fn admit(
        &mut self,
        id: MemberId,
        capacity: Capacity,
        branches: &mut BTreeSet<MemberId>,
    ) {
        self.members.insert(id, Member { capacity, partitions: BTreeSet::new(), fill: 0 });
        self.by_level.insert((capacity.level(1), id));
        self.cores += capacity.weight();
        self.tree.insert(id, branches);
    }

    /// Removes a member that holds nothing, and notes whose branches changed.
    pub(crate) fn dismiss(&mut self, id: MemberId, branches: &mut BTreeSet<MemberId>) {
        let Some(member) = self.members.remove(&id) else { return };
        assert!(member.partitions.is_empty(), "a member leaves only once it is empty");
        self.by_level.remove(&(member.capacity.level(member.fill + 1), id));
        self.cores -= member.capacity.weight();
        self.tree.remove(id, branches);
    }
}
