//! Moves a given number of partitions, and harms the placement as little as it can.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::PartitionId;

use super::{Draft, Planned};
use crate::graph::visit_nearby;
use crate::{Move, PlacementError, Planner, RankId};

/// A rank looks at this many partitions at each end of its share, beyond those that are to move. A
/// larger share then costs no more. On a grid, its ends lie on its borders.
const CANDIDATES_PER_END: usize = 512;

/// A partition that a rank could give up, and the neighbour that has most links to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Offer {
    links_healed: i64,
    partition: PartitionId,
    to: Option<RankId>,
}

impl Planner<'_> {
    /// Moves `count` partitions, as swaps across borders. Each rank offers its loosest partition
    /// first, so later calls tend to heal the borders that earlier ones frayed. Ranks take turns
    /// outward from one, so that few of those who only watch need a patch.
    pub fn count(self, count: u32) -> Planned {
        let placement = self.placement;
        let (partitions, ranks) = (placement.owners.len(), placement.ranks.len());
        if count as usize > partitions {
            return Err(PlacementError::TooMany { asked: count, partitions });
        }
        if ranks < 2 {
            return Err(PlacementError::NoRanks);
        }
        let mut shuffle = Shuffle {
            draft: Draft::new(self),
            count: count as usize,
            offers: BTreeMap::new(),
            met: BTreeSet::new(),
            turns: VecDeque::new(),
        };
        let last = placement.ranks.last_key_value().map_or(0, |(rank, _)| rank.0);
        let scattered = placement.epoch.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let start = RankId((scattered % (u64::from(last) + 1)) as u32);
        let lap = || placement.ranks.range(start..).chain(placement.ranks.range(..start));
        let mut in_order = lap().map(|(&rank, _)| rank).cycle();
        let mut idle_turns = 0;
        while let left @ 1.. = count as usize - shuffle.draft.moved()
            && let Some(giver) = shuffle.turns.pop_front().or_else(|| in_order.next())
        {
            let (next, swap) = (self.next_taker(giver), left > 1 && !(self.is_avoided)(giver));
            let has_traded = next.is_some_and(|next| shuffle.trade(giver, next, swap));
            idle_turns = if has_traded { 0 } else { idle_turns + 1 };
            if idle_turns == 2 * ranks {
                if placement.ranks.keys().any(|&rank| self.next_taker(rank).is_none()) {
                    return Err(PlacementError::NoRanks);
                }
                let mut staying = self
                    .structure
                    .partitions()
                    .iter()
                    .copied()
                    .filter(|&p| !shuffle.draft.is_moved(p));
                return Err(PlacementError::NoRoom(staying.next().unwrap_or_default()));
            }
        }
        self.checked(shuffle.draft.finish())
    }
}

struct Shuffle<'a> {
    draft: Draft<'a>,
    /// How many partitions are to move.
    count: usize,
    /// What each rank has yet to give, the best last.
    offers: BTreeMap<RankId, Vec<Offer>>,
    /// The neighbours of those who have traded, and which of them have not had a turn.
    met: BTreeSet<RankId>,
    turns: VecDeque<RankId>,
}

impl Shuffle<'_> {
    /// Moves one partition of `giver` to a neighbour, or else to `next`, and one back if `swap`.
    fn trade(&mut self, giver: RankId, next: RankId, swap: bool) -> bool {
        let Some(&Offer { partition, to, .. }) = self.offers(giver).last() else { return false };
        let to = to.unwrap_or(next);
        let answers = self.offers(to);
        let facing = answers.iter().rposition(|offer| offer.to == Some(giver));
        let answer = facing.or(answers.len().checked_sub(1)).filter(|_| swap);
        if let Some(index) = answer {
            let answer = answers.remove(index).partition;
            self.draft.assign(answer, giver);
        } else if !self.draft.fits(Move { partition, to }) {
            return false;
        }
        self.offers(giver).pop();
        self.draft.assign(partition, to);
        true
    }

    fn offers(&mut self, rank: RankId) -> &mut Vec<Offer> {
        self.offers.entry(rank).or_insert_with(|| {
            let offers = self.draft.planner.offers(rank, self.count);
            let neighbours = offers.iter().filter_map(|offer| offer.to);
            self.met.insert(rank);
            self.turns.extend(neighbours.filter(|&neighbour| self.met.insert(neighbour)));
            offers
        })
    }
}

impl Planner<'_> {
    /// What `rank` could give when `count` partitions are to move, the best last.
    fn offers(self, rank: RankId, count: usize) -> Vec<Offer> {
        let mut share = self.placement.partitions(rank).iter();
        let mut candidates = Vec::from_iter(share.by_ref().take(CANDIDATES_PER_END + count));
        candidates.extend(share.rev().take(CANDIDATES_PER_END + count));
        let mut owners = Vec::new();
        let offer = |&partition: &PartitionId| {
            let mut own = 0;
            owners.clear();
            visit_nearby(self.structure, partition, |other| match self.placement.owner(other) {
                Some(owner) if owner == rank => own += 1,
                owner => owners.extend(owner.filter(|&it| !(self.is_avoided)(it))),
            });
            owners.sort_unstable();
            let most =
                owners.chunk_by(RankId::eq).max_by_key(|links| links.len()).unwrap_or_default();
            Offer { links_healed: most.len() as i64 - own, partition, to: most.first().copied() }
        };
        let mut offers: Vec<_> = candidates.into_iter().map(offer).collect();
        offers.sort_unstable();
        offers
    }
}
