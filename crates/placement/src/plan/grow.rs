//! Gives new ranks a fair share.

use std::collections::{BTreeMap, BinaryHeap, btree_set};

use stencil_model::PartitionId;

use super::adopt::Frontier;
use super::{Draft, Planned};
use crate::graph::neighbours;
use crate::{Move, Planner, RankId, Ranks, Rearrangement};

/// A rank gives the loosest of this many partitions: its first that have not moved.
const CANDIDATES: usize = 32;
/// Costs are uneven if some rank's count of partitions differs from its work by one part in this many.
const UNEVEN_DIVISOR: u64 = 4;

/// For each rank that has been asked to give, its candidates and the partitions that follow them.
/// They are kept, so that no partition that has moved is passed over twice.
type Candidates<'a> = BTreeMap<RankId, (Vec<PartitionId>, btree_set::Iter<'a, PartitionId>)>;

/// Who gives up partitions.
struct Levy {
    /// What ranks must give for the fullest to end as low as it can.
    dues: BTreeMap<RankId, u64>,
    /// How many more may come from anyone, which lets a share be compact.
    free: u64,
}

impl Planner<'_> {
    /// Lets `joining` in, and gives each a share in proportion to its cores, in few pieces.
    pub fn grow(self, joining: &Ranks) -> Planned {
        self.placement.check_ranks(&Default::default(), joining)?;
        let cores = joining.values().map(|capacity| capacity.weight()).sum();
        let (mut shares, mut cores_before) = (Vec::new(), 0);
        for (&rank, capacity) in joining {
            let before = self.placement.fair_share(cores_before, cores);
            cores_before += capacity.weight();
            shares.push((rank, self.placement.fair_share(cores_before, cores) - before));
        }
        let mut levy = self.levy(shares.iter().map(|&(_, share)| share).sum());
        let (mut draft, mut candidates) = (Draft::new(self), Candidates::new());
        for (rank, share) in shares {
            draft.join(rank, joining[&rank]);
            draft.gather(rank, share, &mut levy, &mut candidates, cores);
        }
        Ok(draft.finish())
    }

    /// Like [`Self::grow`], for a job that has a balancer. If costs have proved uneven, shares by count
    /// would be far from fair. So the new ranks then join empty, and the balancer fills them.
    pub fn grow_by_cost(self, joining: &Ranks) -> Planned {
        let held = self.placement.ranks.values().map(|it| (it.partitions.len() as u64, it.fill));
        let mut held = held.filter(|&(count, _)| count > 0);
        if !held.any(|(count, fill)| count.abs_diff(fill) > 1 + fill / UNEVEN_DIVISOR) {
            return self.grow(joining);
        }
        self.placement.check_ranks(&Default::default(), joining)?;
        Ok(Rearrangement { join: joining.clone(), ..Rearrangement::default() })
    }

    /// Takes `count` partitions, one at a time, from whoever is fullest.
    fn levy(self, count: u64) -> Levy {
        let entry = |id: RankId, taken: u64| {
            let rank = &self.placement.ranks[&id];
            let level = rank.capacity.level(rank.fill.saturating_sub(taken));
            (taken < rank.partitions.len() as u64).then_some((level, id, taken))
        };
        let fullest = self.placement.by_level.iter().rev().take(count as usize + 1);
        let mut heap: BinaryHeap<_> = fullest.filter_map(|&(_, id)| entry(id, 0)).collect();
        let mut takings = Vec::new();
        while takings.len() < count as usize
            && let Some((level, id, taken)) = heap.pop()
        {
            takings.push((level, id));
            heap.extend(entry(id, taken + 1));
        }
        let level_left = heap.peek().map_or(0, |&(level, ..)| level);
        let mut levy = Levy { dues: BTreeMap::new(), free: 0 };
        for (level, id) in takings {
            *if level > level_left { levy.dues.entry(id).or_default() } else { &mut levy.free } +=
                1;
        }
        levy
    }
}

impl<'a> Draft<'a> {
    /// Grows a share of `count` partitions for `to`, one of `joining` new cores.
    fn gather(
        &mut self,
        to: RankId,
        count: u64,
        levy: &mut Levy,
        candidates: &mut Candidates<'a>,
        joining: u64,
    ) {
        let Planner { placement, structure, .. } = self.planner;
        let mut frontier = Frontier::default();
        for _ in 0..count {
            let can_spare = |from: RankId| {
                let tally = self.tally(from);
                let fair = placement.fair_share(tally.capacity.weight(), joining);
                levy.free > 0 && tally.fill > fair - fair / 4
            };
            let can_give = |from| levy.dues.contains_key(&from) || can_spare(from);
            let claim = frontier.pop(|Move { partition, .. }| {
                !self.is_moved(partition) && placement.owner(partition).is_some_and(can_give)
            });
            let partition = claim.map(|claim| claim.partition).or_else(|| {
                let fullest = placement.by_level.iter().rev().map(|&(_, rank)| rank);
                let mut givers = levy.dues.keys().copied().chain(fullest.filter(|&m| can_spare(m)));
                givers.find_map(|from| self.loosest(from, candidates))
            });
            let Some(partition) = partition.filter(|&partition| self.fits(Move { partition, to }))
            else {
                return;
            };
            let from = placement.owners[partition];
            match levy.dues.remove(&from) {
                Some(1) => {}
                Some(due) => drop(levy.dues.insert(from, due - 1)),
                None => levy.free -= 1,
            }
            self.assign(partition, to);
            neighbours(structure, partition).for_each(|next| frontier.link(next, to));
        }
    }

    /// A partition of `rank` that has few links to its others, from among its first few.
    fn loosest(&self, rank: RankId, candidates: &mut Candidates<'a>) -> Option<PartitionId> {
        let share = self.planner.placement.partitions(rank);
        let (first, rest) = candidates.entry(rank).or_insert_with(|| (Vec::new(), share.iter()));
        let is_staying = |&partition: &PartitionId| !self.is_moved(partition);
        first.retain(is_staying);
        first.extend(rest.copied().filter(is_staying).take(CANDIDATES - first.len()));
        let ties = |&partition: &PartitionId| {
            let ties = self.ties(partition);
            (ties.get(&rank).copied(), std::cmp::Reverse(ties.len()))
        };
        first.iter().copied().min_by_key(ties)
    }
}
