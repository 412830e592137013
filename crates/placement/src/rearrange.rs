//! Moves partitions, and lets members join and leave.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stencil_model::{PartitionId, Structure};

use crate::{MemberId, Members, Patches, Placement, PlacementError, Reroute};

/// One partition's new owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The partition.
    pub partition: PartitionId,
    /// Where it goes. If it is there already, nothing happens.
    pub to: MemberId,
}

/// Everything that one patch does to a placement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rearrangement {
    /// At most one for each partition.
    pub moves: Vec<Move>,
    /// New members, which `moves` may name.
    pub join: Members,
    /// Members that go. `moves` must empty them.
    pub leave: BTreeSet<MemberId>,
    /// Whether the moves even out measured load. Their members then count as fairly loaded,
    /// however many partitions they hold. Such a plan is applied even if the graph has changed since.
    pub measured: bool,
}

impl Placement {
    /// Makes the changes in `plan`, or else none. Costs O(changed × degree × log job).
    pub fn rearrange(
        &mut self,
        structure: &Structure,
        plan: &Rearrangement,
    ) -> Result<Patches, PlacementError> {
        let moved = self.check(plan)?;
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
        for (&member, patch) in &mut patches {
            patch.reroutes.sort_unstable();
            patch.reroutes.dedup();
            if plan.measured && !(patch.arrivals.is_empty() && patch.departures.is_empty()) {
                self.count_as_fair(member);
            }
        }
        plan.leave.iter().for_each(|&member| self.dismiss(member, &mut branches));
        for member in branches {
            patches.entry(member).or_default().branch = Some(self.tree.branch(member));
        }
        Ok(self.seal(patches))
    }

    /// Notes that `rank` has its fair share of the work, however many partitions it holds.
    pub(crate) fn count_as_fair(&mut self, rank: MemberId) {
        let fair = self.fair_share(self.capacity(rank).weight(), 0);
        self.update(rank, |member| member.fill = fair);
    }

    /// How many partitions are due to this many cores, once `joining` more cores have joined.
    pub(crate) fn fair_share(&self, cores: u64, joining: u64) -> u64 {
        self.owners.len() as u64 * cores / (self.cores + joining)
    }

    /// The moves that change an owner, by ascending partition, unless the plan is unsound.
    pub(crate) fn check(&self, plan: &Rearrangement) -> Result<Vec<Move>, PlacementError> {
        self.check_members(&plan.leave, &plan.join)?;
        let mut moves = plan.moves.clone();
        moves.sort_unstable_by_key(|m| m.partition);
        if let Some(pair) = moves.windows(2).find(|pair| pair[0].partition == pair[1].partition) {
            return Err(PlacementError::MovedTwice(pair[0].partition));
        }
        let mut moved = Vec::with_capacity(moves.len());
        for Move { partition, to } in moves {
            let from = self.owner(partition).ok_or(PlacementError::UnknownPartition(partition))?;
            if plan.leave.contains(&to) || !(self.contains(to) || plan.join.contains_key(&to)) {
                return Err(PlacementError::UnknownMember(to));
            }
            moved.extend((from != to).then_some(Move { partition, to }));
        }
        let stays = |p: &&PartitionId| moved.binary_search_by_key(*p, |m| m.partition).is_err();
        for &member in &plan.leave {
            if let Some(&partition) = self.partitions(member).iter().find(stays) {
                return Err(PlacementError::NotEmpty(member, partition));
            }
        }
        Ok(moved)
    }

    /// Checks that these can leave and those can join.
    pub(crate) fn check_members(
        &self,
        leave: &BTreeSet<MemberId>,
        join: &Members,
    ) -> Result<(), PlacementError> {
        if let Some(&member) = leave.iter().find(|&&member| !self.contains(member)) {
            return Err(PlacementError::UnknownMember(member));
        }
        if let Some(&member) = join.keys().find(|&&member| self.contains(member)) {
            return Err(PlacementError::AlreadyMember(member));
        }
        if self.members.len() + join.len() == leave.len() {
            return Err(PlacementError::NoMembers);
        }
        Ok(())
    }
}
