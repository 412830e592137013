//! Moves partitions, and lets ranks join and leave.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stencil_model::{PartitionId, Structure};

use crate::placement::EMPTIED_FILL;
use crate::{Move, Patches, Placement, PlacementError, RankId, Ranks, Reroute};

/// Everything that one patch does to a placement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rearrangement {
    /// At most one for each partition.
    pub moves: Vec<Move>,
    /// New ranks, which `moves` may name.
    pub join: Ranks,
    /// Ranks that go. `moves` must empty them.
    pub leave: BTreeSet<RankId>,
    /// Whether the moves even out measured load. Their ranks then count as fairly loaded,
    /// however many partitions they hold. Such a plan is applied even if the graph has changed since.
    pub measured: bool,
    /// Whether the placement [is scattered](Placement::is_scattered) afterwards, if that changes.
    pub scatters: Option<bool>,
}

impl Placement {
    /// Makes the changes in `plan`, or else none. Costs O(changed × degree × log job).
    pub fn rearrange(
        &mut self,
        structure: &Structure,
        plan: &Rearrangement,
    ) -> Result<Patches, PlacementError> {
        let moved = self.check(plan)?;
        self.planner(structure, &|_| 0).check_memory(plan)?;
        self.is_scattered = plan.scatters.unwrap_or(self.is_scattered);
        let (mut patches, mut branches) = (Patches::new(), BTreeSet::new());
        plan.join.iter().for_each(|(&id, &capacity)| self.admit(id, capacity, &mut branches));
        let sources = self.assign_all(&moved);
        let stays = |partition| moved.binary_search_by_key(&partition, |m| m.partition).is_err();
        for (&Move { partition, to }, from) in moved.iter().zip(sources) {
            let arrival = self.arrival(structure, partition, from);
            let links = arrival.routes.links.iter().flatten();
            for (link, &owner) in links.zip(arrival.routes.owners.iter().flatten()) {
                if stays(link.neighbour) {
                    let reroute =
                        Reroute { partition: link.neighbour, neighbour: partition, owner: to };
                    patches.entry(owner).or_default().reroutes.push(reroute);
                }
            }
            patches.entry(to).or_default().arrivals.push(arrival);
            let from = from.expect("moved partitions were checked to exist");
            patches.entry(from).or_default().departures.push((partition, Some(to)));
        }
        for (&rank, patch) in &mut patches {
            patch.reroutes.sort_unstable();
            patch.reroutes.dedup();
            if plan.measured && !(patch.arrivals.is_empty() && patch.departures.is_empty()) {
                self.count_as_fair(rank);
                if self.partitions(rank).is_empty() {
                    self.update(rank, |entry| entry.fill = EMPTIED_FILL);
                }
            }
        }
        plan.leave.iter().for_each(|&rank| self.dismiss(rank, &mut branches));
        if plan.measured || !plan.leave.is_empty() {
            self.demote_emptied(&mut branches);
        }
        for rank in branches {
            patches.entry(rank).or_default().branch = Some(self.tree.branch(rank));
        }
        Ok(self.seal(patches))
    }

    /// Notes that `rank` has its fair share of the work, however many partitions it holds.
    pub(crate) fn count_as_fair(&mut self, rank: RankId) {
        let fair = self.fair_share(self.capacity(rank).weight(), 0);
        self.update(rank, |entry| entry.fill = fair);
    }

    /// How many partitions are due to this many cores, once `joining` more cores have joined.
    pub(crate) fn fair_share(&self, cores: u64, joining: u64) -> u64 {
        self.owners.len() as u64 * cores / (self.cores + joining)
    }

    /// The moves that change an owner, by ascending partition, unless the plan is unsound.
    pub(crate) fn check(&self, plan: &Rearrangement) -> Result<Vec<Move>, PlacementError> {
        self.check_ranks(&plan.leave, &plan.join)?;
        let mut moves = plan.moves.clone();
        moves.sort_unstable_by_key(|m| m.partition);
        if let Some(pair) = moves.windows(2).find(|pair| pair[0].partition == pair[1].partition) {
            return Err(PlacementError::MovedTwice(pair[0].partition));
        }
        let mut moved = Vec::with_capacity(moves.len());
        for Move { partition, to } in moves {
            let from = self.owner(partition).ok_or(PlacementError::UnknownPartition(partition))?;
            if plan.leave.contains(&to) || !(self.contains(to) || plan.join.contains_key(&to)) {
                return Err(PlacementError::UnknownRank(to));
            }
            moved.extend((from != to).then_some(Move { partition, to }));
        }
        let stays = |p: &&PartitionId| moved.binary_search_by_key(*p, |m| m.partition).is_err();
        for &rank in &plan.leave {
            if let Some(&partition) = self.partitions(rank).iter().find(stays) {
                return Err(PlacementError::NotEmpty(rank, partition));
            }
        }
        Ok(moved)
    }

    /// Checks that these can leave and those can join.
    pub(crate) fn check_ranks(
        &self,
        leave: &BTreeSet<RankId>,
        join: &Ranks,
    ) -> Result<(), PlacementError> {
        if let Some(&rank) = leave.iter().find(|&&rank| !self.contains(rank)) {
            return Err(PlacementError::UnknownRank(rank));
        }
        if let Some(&rank) = join.keys().find(|&&rank| self.contains(rank)) {
            return Err(PlacementError::AlreadyRank(rank));
        }
        if self.ranks.len() + join.len() == leave.len() {
            return Err(PlacementError::NoRanks);
        }
        Ok(())
    }
}
