//! Divides a rearrangement into waves, so that no rank is ever far from the load that it should have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{PartitionId, Structure};

use crate::{MemberId, Members, Move, Placement, Rearrangement};

/// The part of one or more rearrangements that has not been made yet.
///
/// The graph may change meanwhile, so moves of partitions that are gone are skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The moves that are being prepared, and those that come after them.
    wave: BTreeMap<PartitionId, MemberId>,
    later: BTreeMap<PartitionId, MemberId>,
    leave: BTreeSet<MemberId>,
    measured: bool,
}

impl Migration {
    /// Adds the moves of `plan` and the ranks that it lets go. Its new ranks must have joined.
    pub fn add(&mut self, plan: Rearrangement) {
        self.later.extend(plan.moves.into_iter().map(|step| (step.partition, step.to)));
        self.leave.extend(plan.leave);
        self.measured |= plan.measured;
    }

    /// Chooses the next wave, and returns its moves, each with its source. Costs O(moves left).
    ///
    /// A rank sends at most one in `sends_one_in` of its partitions. It receives what it is to gain
    /// in the end, and one in `excess_one_in` more. Only the end of the migration makes a wave empty,
    /// since some rank that is to receive a partition is not to lose more than it gains.
    pub fn begin_wave(
        &mut self,
        placement: &Placement,
        sends_one_in: usize,
        excess_one_in: usize,
    ) -> Vec<(MemberId, Move)> {
        let left: Vec<_> = pending(&self.later, placement).collect();
        let typical = placement.owners.len() / placement.members.len().max(1);
        let share =
            |rank, one_in: usize| (placement.partitions(rank).len().max(typical) / one_in).max(1);
        let mut may_send = BTreeMap::<_, usize>::new();
        let mut may_receive = BTreeMap::<_, i64>::new();
        for &(from, Move { to, .. }) in &left {
            may_send.insert(from, share(from, sends_one_in));
            for (rank, gain) in [(from, -1), (to, 1)] {
                *may_receive.entry(rank).or_insert(share(rank, excess_one_in) as i64) += gain;
            }
        }
        let fits = |(from, step): &(MemberId, Move)| {
            let room = may_send.get_mut(from).zip(may_receive.get_mut(&step.to));
            let room = room.filter(|(sends, receives)| **sends > 0 && **receives > 0);
            room.map(|(sends, receives)| (*sends, *receives) = (*sends - 1, *receives - 1))
                .is_some()
        };
        let (wave, later): (Vec<_>, Vec<_>) = left.into_iter().partition(fits);
        let targets =
            |moves: &[(_, Move)]| moves.iter().map(|(_, m)| (m.partition, m.to)).collect();
        (self.wave, self.later) = (targets(&wave), targets(&later));
        wave
    }

    /// The rearrangement that ends the current wave.
    pub fn end_wave(&mut self, placement: &Placement) -> Rearrangement {
        let wave = std::mem::take(&mut self.wave);
        let moves = pending(&wave, placement).map(|(_, step)| step).collect();
        Rearrangement { moves, measured: self.measured, ..Rearrangement::default() }
    }

    /// The rearrangement that makes every move that is left, at once.
    pub fn all_moves(&mut self, placement: &Placement) -> Rearrangement {
        self.wave.append(&mut self.later);
        self.end_wave(placement)
    }

    /// The rearrangement that lets ranks go, once the moves are made. It moves whatever they have
    /// been given since.
    pub fn departures(self, placement: &Placement, structure: &Structure) -> Rearrangement {
        if self.leave.is_empty() {
            return Rearrangement::default();
        }
        placement.planner(structure, &|_| 0).drain(&self.leave, &Members::new()).unwrap_or_default()
    }
}

/// The moves that would change an owner, each with its source.
fn pending(
    targets: &BTreeMap<PartitionId, MemberId>,
    placement: &Placement,
) -> impl Iterator<Item = (MemberId, Move)> {
    targets.iter().filter_map(|(&partition, &to)| {
        let from = placement.owner(partition).filter(|&from| from != to)?;
        Some((from, Move { partition, to }))
    })
}
