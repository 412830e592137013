//! Finds homes for partitions that have none: evenly first, and next to their neighbours second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use stencil_model::PartitionId;

use super::Draft;
use crate::graph::neighbours;
use crate::{Move, PlacementError, RankId};

/// Claims by ranks on the partitions next to theirs: the most links first, then the oldest, so
/// that a share grows as a blob.
#[derive(Default)]
pub(super) struct Frontier {
    links: BTreeMap<(PartitionId, RankId), u32>,
    claims: BinaryHeap<(u32, Reverse<u64>, PartitionId, RankId)>,
    count: u64,
}

impl Frontier {
    /// Notes one more link from `partition` to `rank`.
    pub fn link(&mut self, partition: PartitionId, rank: RankId) {
        let links = self.links.entry((partition, rank)).or_default();
        (*links, self.count) = (*links + 1, self.count + 1);
        self.claims.push((*links, Reverse(self.count), partition, rank));
    }

    /// The strongest claim that is `valid`. Stronger ones are dropped.
    pub fn pop(&mut self, valid: impl Fn(Move) -> bool) -> Option<Move> {
        let claims = std::iter::from_fn(|| self.claims.pop());
        claims.map(|(.., partition, to)| Move { partition, to }).find(|&claim| valid(claim))
    }
}

impl Draft<'_> {
    /// Assigns `orphans`, which have no owner or one that is leaving or too full.
    pub fn adopt(&mut self, orphans: &BTreeSet<PartitionId>) -> Result<(), PlacementError> {
        let structure = self.planner.structure;
        if self.planner.placement.is_scattered {
            for &orphan in orphans {
                let Move { partition, to } = self.anywhere(orphan)?;
                self.assign(partition, to);
            }
            return Ok(());
        }
        let (level, mut places_at_level) = self.water_level(orphans.len());
        let mut frontier = Frontier::default();
        for &orphan in orphans {
            let owners = neighbours(structure, orphan).filter_map(|p| self.owner(p));
            owners.filter(|&m| !self.is_leaving(m)).for_each(|m| frontier.link(orphan, m));
        }
        for &seed in orphans {
            while !self.is_moved(seed) {
                let claim = frontier.pop(|claim| {
                    let next = self.tally(claim.to).next_level();
                    let even = next < level || (next == level && places_at_level > 0);
                    even && !self.is_moved(claim.partition) && self.fits(claim)
                });
                let Move { partition, to } = claim.map_or_else(|| self.anywhere(seed), Ok)?;
                if self.tally(to).next_level() == level {
                    places_at_level = places_at_level.saturating_sub(1);
                }
                self.assign(partition, to);
                let nearby = neighbours(structure, partition).filter(|p| orphans.contains(p));
                nearby.for_each(|orphan| frontier.link(orphan, to));
            }
        }
        Ok(())
    }

    fn anywhere(&mut self, partition: PartitionId) -> Result<Move, PlacementError> {
        let to = self.lightest(|draft, to| draft.fits(Move { partition, to }));
        Ok(Move { partition, to: to.ok_or(PlacementError::NoRoom(partition))? })
    }

    /// The level that `count` more partitions reach if each goes to the lightest rank, and how
    /// many of them reach it.
    fn water_level(&self, count: usize) -> (u64, usize) {
        let (mut trial, mut level, mut places) = (self.clone(), 0, 0);
        for _ in 0..count {
            let Some(rank) = trial.lightest(Self::has_room) else { break };
            let next = trial.tally(rank).next_level();
            (level, places) = (next, if next == level { places + 1 } else { 1 });
            trial.update(rank, |tally| tally.gain(self.planner.declared_bytes));
        }
        (level, places)
    }
}
