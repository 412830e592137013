//! The map from partitions to ranks, and its indexes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{PartitionId, SetId, Structure};

use crate::owners::Owners;
use crate::tree::Tree;
use crate::{Arrival, Epoch, Move, RankId, Routes, SharePatch};

/// The [fill](Rank::fill) of a rank that has been emptied on purpose. It is above any other.
pub(crate) const EMPTIED_FILL: u64 = 1 << 32;

/// What a worker offers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
pub type Ranks = BTreeMap<RankId, Capacity>;

/// One patch, by the ranks that it touches. If it is empty, the epoch has not risen.
pub type Patches = BTreeMap<RankId, SharePatch>;

/// A job's ranks, and the partitions that each holds.
///
/// Operations take the job's [`Structure`], whose partitions must be the ones placed here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub(crate) epoch: Epoch,
    pub(crate) owners: Owners,
    pub(crate) ranks: BTreeMap<RankId, Rank>,
    /// Ranks by the level that one more partition would bring them to.
    pub(crate) by_level: BTreeSet<(u64, RankId)>,
    pub(crate) cores: u64,
    pub(crate) tree: Tree,
    pub(crate) is_scattered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rank {
    pub capacity: Capacity,
    pub partitions: BTreeSet<PartitionId>,
    /// Its work, in average partitions. That is their count, until the balancer learns better.
    pub fill: u64,
}

impl Rank {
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
    /// A placement with no ranks yet, in which each rank will hold an even sample of every region.
    /// In the default one, each holds a compact region.
    pub fn scattered() -> Self {
        Self { is_scattered: true, ..Self::default() }
    }

    /// Whether neighbours are kept on different ranks, rather than together.
    pub fn is_scattered(&self) -> bool {
        self.is_scattered
    }

    /// How many patches there have been.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Who holds `partition`, if it is in the job.
    pub fn owner(&self, partition: PartitionId) -> Option<RankId> {
        self.owners.get(partition).copied()
    }

    /// The ranks, in ascending order.
    pub fn ranks(&self) -> impl ExactSizeIterator<Item = RankId> {
        self.ranks.keys().copied()
    }

    /// Whether `rank` is in the job.
    pub fn contains(&self, rank: RankId) -> bool {
        self.ranks.contains_key(&rank)
    }

    /// What `rank` holds: nothing, if it is not in the job.
    pub fn partitions(&self, rank: RankId) -> &BTreeSet<PartitionId> {
        static NONE: BTreeSet<PartitionId> = BTreeSet::new();
        self.ranks.get(&rank).map_or(&NONE, |rank| &rank.partitions)
    }

    /// Whether a measured plan has taken all that `rank` held. It is then the last to be given
    /// partitions by any other plan, and is kept among the leaves of the reduction tree.
    pub fn is_emptied(&self, rank: RankId) -> bool {
        self.ranks.get(&rank).is_some_and(|it| it.partitions.is_empty() && it.fill >= EMPTIED_FILL)
    }

    /// What `rank` offers. Panics if it is not in the job.
    pub fn capacity(&self, rank: RankId) -> Capacity {
        self.ranks[&rank].capacity
    }

    /// The rank at the top of the reduction tree.
    pub fn root(&self) -> Option<RankId> {
        self.tree.root()
    }

    /// Every rank's whole share, built from nothing. Costs O(job).
    pub fn shares(&self, structure: &Structure) -> Patches {
        let share = |(&id, rank): (&RankId, &Rank)| {
            let arrivals = rank.partitions.iter().map(|&p| self.arrival(structure, p, None));
            let branch = Some(self.tree.branch(id));
            (id, SharePatch { arrivals: arrivals.collect(), branch, ..SharePatch::default() })
        };
        self.ranks.iter().map(share).collect()
    }

    pub(crate) fn arrival(
        &self,
        structure: &Structure,
        partition: PartitionId,
        from: Option<RankId>,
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
        let nearby = || links.iter().flatten().map(|link| link.neighbour).chain([partition]);
        let sets = (0..).map(SetId).zip(structure.sets());
        let members = sets
            .flat_map(|(id, set)| nearby().filter(|it| set.contains(it)).map(move |it| (id, it)));
        let members = BTreeSet::from_iter(members).into_iter().collect();
        Routes { links, owners, members }
    }

    /// Begins the next epoch, if there is anything to tell.
    pub(crate) fn seal(&mut self, patches: Patches) -> Patches {
        if !patches.is_empty() {
            self.epoch = self.epoch.next();
        }
        patches
    }

    /// Makes `moves`, and returns who had each partition.
    pub(crate) fn assign_all(&mut self, moves: &[Move]) -> Vec<Option<RankId>> {
        let sources: Vec<_> =
            moves.iter().map(|m| self.owners.replace(m.partition, Some(m.to))).collect();
        let losses =
            moves.iter().zip(&sources).filter_map(|(m, from)| Some(((*from)?, false, m.partition)));
        let mut changes: Vec<_> =
            moves.iter().map(|m| (m.to, true, m.partition)).chain(losses).collect();
        changes.sort_unstable();
        for changes in changes.chunk_by(|a, b| a.0 == b.0) {
            self.update(changes[0].0, |rank| {
                for &(_, gains, partition) in changes {
                    if gains { rank.gain(partition) } else { rank.lose(partition) }
                }
            });
        }
        sources
    }

    /// Forgets `partition`, and returns who had it.
    pub(crate) fn unassign(&mut self, partition: PartitionId) -> Option<RankId> {
        self.owners
            .replace(partition, None)
            .inspect(|&from| self.update(from, |rank| rank.lose(partition)))
    }

    /// Changes a rank, and keeps the index in step.
    pub(crate) fn update(&mut self, id: RankId, change: impl FnOnce(&mut Rank)) {
        let rank = self.ranks.get_mut(&id).expect("only ranks hold partitions");
        let fill = rank.fill;
        change(rank);
        if rank.fill != fill {
            self.by_level.remove(&(rank.capacity.level(fill + 1), id));
            self.by_level.insert((rank.capacity.level(rank.fill + 1), id));
        }
    }

    /// Keeps emptied ranks from relaying reductions, and notes whose branches changed.
    pub(crate) fn demote_emptied(&mut self, branches: &mut BTreeSet<RankId>) {
        let mut tree = std::mem::take(&mut self.tree);
        tree.demote(|rank| self.is_emptied(rank), branches);
        self.tree = tree;
    }

    /// Adds a rank with no partitions, and notes whose branches changed.
    pub(crate) fn admit(
        &mut self,
        id: RankId,
        capacity: Capacity,
        branches: &mut BTreeSet<RankId>,
    ) {
        self.ranks.insert(id, Rank { capacity, partitions: BTreeSet::new(), fill: 0 });
        self.by_level.insert((capacity.level(1), id));
        self.cores += capacity.weight();
        self.tree.insert(id, branches);
    }

    /// Removes a rank that holds nothing, and notes whose branches changed.
    pub(crate) fn dismiss(&mut self, id: RankId, branches: &mut BTreeSet<RankId>) {
        let Some(rank) = self.ranks.remove(&id) else { return };
        assert!(rank.partitions.is_empty(), "a rank leaves only once it is empty");
        self.by_level.remove(&(rank.capacity.level(rank.fill + 1), id));
        self.cores -= rank.capacity.weight();
        self.tree.remove(id, branches);
    }
}
