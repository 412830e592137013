//! Chooses moves without knowing what partitions cost.

mod adopt;
mod draft;
mod grow;
mod shuffle;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{PartitionId, Structure};

use self::draft::Draft;
use crate::graph::neighbours;
use crate::{Footprint, Move, Placement, PlacementError, RankId, Ranks, Rearrangement};

type Planned = Result<Rearrangement, PlacementError>;

/// Turns a request into a [`Rearrangement`] that is sound and fits in memory. It looks only at the
/// shares of the ranks involved, so its cost does not grow with the job.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    placement: &'a Placement,
    structure: &'a Structure,
    reported: &'a dyn Fn(RankId) -> u64,
    is_avoided: &'a dyn Fn(RankId) -> bool,
    /// The least that a partition takes.
    declared_bytes: u64,
}

impl Placement {
    /// A planner. `reported` gives the bytes that a rank holds, or zero if that is not known. Each
    /// of its partitions is taken to be an equal part of that, and no smaller than it is declared.
    pub fn planner<'a>(
        &'a self,
        structure: &'a Structure,
        reported: &'a dyn Fn(RankId) -> u64,
    ) -> Planner<'a> {
        let declared_bytes = Footprint::of(structure).partition_bytes();
        Planner { placement: self, structure, reported, is_avoided: &|_| false, declared_bytes }
    }
}

impl<'a> Planner<'a> {
    /// A planner that never picks these ranks in [`count`](Self::count) or [`named`](Self::named).
    /// They may still give partitions up.
    pub fn avoiding(self, is_avoided: &'a dyn Fn(RankId) -> bool) -> Self {
        Self { is_avoided, ..self }
    }

    /// The first rank after `giver`, going round, that is not avoided.
    fn next_taker(self, giver: RankId) -> Option<RankId> {
        let ranks = &self.placement.ranks;
        let others = ranks.range(giver..).skip(1).chain(ranks.range(..giver));
        others.map(|(&rank, _)| rank).find(|&rank| !(self.is_avoided)(rank))
    }

    /// Moves `partitions` to `to`; or else each to a lightly loaded rank, next to it if possible.
    pub fn named(self, partitions: &[PartitionId], to: Option<RankId>) -> Planned {
        let mut draft = Draft::new(self);
        if let Some(to) = to.filter(|&to| !self.placement.contains(to)) {
            return Err(PlacementError::UnknownRank(to));
        }
        for &partition in partitions {
            let from = self.placement.owner(partition);
            let from = from.ok_or(PlacementError::UnknownPartition(partition))?;
            if draft.is_moved(partition) {
                return Err(PlacementError::MovedTwice(partition));
            }
            let to = to.map_or_else(|| draft.elsewhere(partition, from), Ok)?;
            draft.assign(partition, to);
        }
        self.checked(draft.finish())
    }

    /// Empties the `leaving` ranks and lets them go. Each of the `replacements` takes over one's
    /// partitions whole, if they fit; the rest are spread evenly.
    pub fn drain(self, leaving: &BTreeSet<RankId>, replacements: &Ranks) -> Planned {
        self.placement.check_ranks(leaving, replacements)?;
        let mut draft = Draft::new(self);
        leaving.iter().for_each(|&rank| draft.leave(rank));
        replacements.iter().for_each(|(&rank, &capacity)| draft.join(rank, capacity));
        let (mut unused, mut orphans) = (replacements.iter(), BTreeSet::new());
        for &rank in leaving {
            let partitions = self.placement.partitions(rank);
            match unused.next().filter(|(_, capacity)| capacity.holds(self.held(rank))) {
                Some((&replacement, _)) => {
                    partitions.iter().for_each(|&p| draft.assign(p, replacement))
                }
                None => orphans.extend(partitions),
            }
        }
        draft.adopt(&orphans)?;
        Ok(draft.finish())
    }

    /// Takes from each rank the partitions that it has no memory for, as far as others have room.
    /// Unlike the other plans, it looks at every rank.
    pub fn relieve(self) -> Rearrangement {
        let excess = self.placement.ranks.iter().flat_map(|(&id, rank)| {
            let each = self.bytes_each(id);
            let fits = move |count: u64| rank.capacity.holds(count.saturating_mul(each));
            let counts = (1..=rank.partitions.len() as u64).rev().take_while(move |&it| !fits(it));
            rank.partitions.iter().rev().zip(counts).map(|(&partition, _)| partition)
        });
        let mut draft = Draft::new(self);
        draft.adopt(&excess.collect()).ok();
        draft.finish()
    }

    /// Finds owners for `orphans`, which have none. If there is no room, memory is ignored.
    pub(crate) fn house(self, orphans: &BTreeSet<PartitionId>) -> Rearrangement {
        let plan = |planner| {
            let mut draft = Draft::new(planner);
            draft.adopt(orphans).map(|()| draft.finish())
        };
        let plan = plan(self).or_else(|_| plan(Self { declared_bytes: 0, ..self }));
        plan.expect("a partition of no known size fits anywhere")
    }

    /// Checks that `plan` makes no rank grow beyond its memory. Moves that name a partition or a rank
    /// that is not in the job are passed over.
    pub fn check_memory(self, plan: &Rearrangement) -> Result<(), PlacementError> {
        let mut changes = BTreeMap::<RankId, i128>::new();
        for &Move { partition, to } in &plan.moves {
            if let Some(from) = self.placement.owner(partition) {
                let bytes = i128::from(self.bytes_each(from));
                *changes.entry(from).or_default() -= bytes;
                *changes.entry(to).or_default() += bytes;
            }
        }
        for (rank, gain) in changes.into_iter().filter(|&(_, gain)| gain > 0) {
            let needed = self.held(rank).saturating_add(gain.try_into().unwrap_or(u64::MAX));
            let present = self.placement.ranks.get(&rank).map(|rank| &rank.capacity);
            if let Some(capacity) = present.or(plan.join.get(&rank))
                && !capacity.holds(needed)
            {
                let limit = capacity.memory_bytes;
                return Err(PlacementError::OutOfMemory { rank, needed, limit });
            }
        }
        Ok(())
    }

    /// The estimated size of what `rank` holds.
    pub fn held(self, rank: RankId) -> u64 {
        let count = self.placement.partitions(rank).len() as u64;
        (self.reported)(rank).max(count.saturating_mul(self.declared_bytes))
    }

    fn checked(self, plan: Rearrangement) -> Planned {
        self.check_memory(&plan).map(|()| plan)
    }

    /// The estimated size of `partition`.
    fn bytes(self, partition: PartitionId) -> u64 {
        self.placement.owner(partition).map_or(self.declared_bytes, |rank| self.bytes_each(rank))
    }

    fn bytes_each(self, rank: RankId) -> u64 {
        self.held(rank) / self.placement.partitions(rank).len().max(1) as u64
    }
}

impl Draft<'_> {
    /// How many links lead from `partition` to each rank.
    fn ties(&self, partition: PartitionId) -> BTreeMap<RankId, i64> {
        let mut ties = BTreeMap::new();
        for owner in neighbours(self.planner.structure, partition).filter_map(|p| self.owner(p)) {
            *ties.entry(owner).or_default() += 1;
        }
        ties
    }

    /// The best home for `partition` other than `from`.
    fn elsewhere(
        &mut self,
        partition: PartitionId,
        from: RankId,
    ) -> Result<RankId, PlacementError> {
        self.planner.next_taker(from).ok_or(PlacementError::NoRanks)?;
        let ties = self.ties(partition);
        let lightest = self.lightest(|draft, to| to != from && draft.fits(Move { partition, to }));
        let candidates = ties.keys().copied().chain(lightest);
        candidates
            .filter(|&to| to != from && self.fits(Move { partition, to }))
            .min_by_key(|&to| (self.tally(to).next_level(), -ties.get(&to).unwrap_or(&0)))
            .ok_or(PlacementError::NoRoom(partition))
    }
}
