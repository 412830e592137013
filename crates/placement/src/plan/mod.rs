//! Chooses moves without knowing what partitions cost.

mod adopt;
mod draft;
mod grow;
mod shuffle;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use draft::Draft;
use stencil_model::{PartitionId, Structure};

use crate::graph::neighbours;
use crate::{Move, Placement, PlacementError, RankId, Ranks, Rearrangement};

type Planned = Result<Rearrangement, PlacementError>;

/// Turns a request into a [`Rearrangement`] that is sound and fits in memory. It looks only at the
/// shares of the ranks involved, so its cost does not grow with the job.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    placement: &'a Placement,
    structure: &'a Structure,
    held: &'a dyn Fn(RankId) -> u64,
}

impl Placement {
    /// A planner. `held` gives the bytes that a rank holds, or zero if that is not known; each
    /// of its partitions is taken to be an equal part of that.
    pub fn planner<'a>(
        &'a self,
        structure: &'a Structure,
        held: &'a dyn Fn(RankId) -> u64,
    ) -> Planner<'a> {
        Planner { placement: self, structure, held }
    }
}

impl Planner<'_> {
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
        draft.check_memory()?;
        Ok(draft.finish())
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
            match unused.next().filter(|(_, capacity)| capacity.holds((self.held)(rank))) {
                Some((&replacement, _)) => {
                    partitions.iter().for_each(|&p| draft.assign(p, replacement))
                }
                None => orphans.extend(partitions),
            }
        }
        draft.adopt(&orphans)?;
        Ok(draft.finish())
    }

    /// The estimated size of `partition`.
    fn bytes(self, partition: PartitionId) -> u64 {
        let share = |owner| (self.held)(owner) / self.placement.partitions(owner).len() as u64;
        self.placement.owner(partition).map_or(0, share)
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
        if self.planner.placement.ranks.len() == 1 {
            return Err(PlacementError::NoRanks);
        }
        let ties = self.ties(partition);
        let lightest = self.lightest(|draft, to| to != from && draft.fits(Move { partition, to }));
        let candidates = ties.keys().copied().chain(lightest);
        candidates
            .filter(|&to| to != from && self.fits(Move { partition, to }))
            .min_by_key(|&to| (self.tally(to).next_level(), -ties.get(&to).unwrap_or(&0)))
            .ok_or(PlacementError::NoRoom(partition))
    }
}
