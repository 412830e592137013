//! Patches, and the arrivals and departures that they order. Each partition that a patch concerns
//! applies it when its own cursor reaches it.

use std::collections::BTreeMap;

use stencil_model::{PartitionId, Topology};
use stencil_placement::SharePatch;
use stencil_protocol::worker::Patch;

use super::Run;
use super::slot::{Expected, State};
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::partition_transfer::IncomingPartition;
use crate::engine::tape::{Amendment, Mark, Stamp, Work};

impl Run {
    pub(super) fn unroll_patch(&mut self, Patch { share, addresses, refresh }: Patch) {
        let SharePatch { arrivals, departures, mut reroutes, relinks, branch } = share;
        self.add_addresses(addresses);
        let audiences = &mut self.unroller.audiences;
        relinks.iter().for_each(|(id, routes)| audiences.set(*id, routes));

        reroutes.sort_unstable();
        let reroutes = reroutes.chunk_by(|a, b| a.partition == b.partition);
        let mut amendments = BTreeMap::new();
        amendments
            .extend(reroutes.map(|some| (some[0].partition, Amendment::Reroute(some.to_vec()))));
        amendments.extend(relinks.into_iter().map(|(id, routes)| (id, Amendment::Relink(routes))));
        let leaves = |(id, to): (_, Option<_>)| (id, to.map_or(Amendment::Remove, Amendment::Move));
        amendments.extend(departures.iter().copied().map(leaves));
        self.unroller.audiences.begin_patch(amendments.keys().copied());
        let stamp = self.unroller.stamp;
        self.push(Work::Patch(amendments));

        departures.iter().for_each(|&(id, _)| self.unroller.audiences.remove(id));
        if let Some(branch) = branch {
            self.unroller.branch = branch;
        }
        for arrival in arrivals {
            let id = arrival.partition;
            self.unroller.audiences.set(id, &arrival.routes);
            let expected = Expected { arrival, stamp, cursor: self.tape.end() };
            self.slots.entry(id).or_default().expected.push_back(expected);
            self.admit(id);
        }
        self.push(Work::Mark(Mark::Arrivals));
        self.push_exchanges(refresh.into_iter(), true);
    }

    /// The incoming partition that brings `id` at the patch with this stamp.
    pub(super) fn incoming_partition(
        &mut self,
        id: PartitionId,
        stamp: Stamp,
    ) -> &mut IncomingPartition {
        let incoming_partitions = &mut self.slots.entry(id).or_default().incoming_partitions;
        let index = incoming_partitions
            .iter()
            .position(|(other, _)| *other == stamp)
            .unwrap_or_else(|| {
                incoming_partitions.push((stamp, IncomingPartition::default()));
                incoming_partitions.len() - 1
            });
        &mut incoming_partitions[index].1
    }

    pub(super) fn on_partition_transfer(&mut self, id: PartitionId, stamp: Stamp, closing: &[u8]) {
        if self.incoming_partition(id, stamp).close(closing) {
            self.admit(id);
        } else {
            self.outbox.inconsistent(format!("partition {id} arrived damaged"));
        }
    }

    pub(super) fn on_departed(&mut self, id: PartitionId) {
        let slot = self.slots.get_mut(&id).expect("a partition that departs has a slot");
        slot.state = State::Away;
        self.worker_load.update(&mut slot.load, Load::default());
        if slot.is_unused() {
            self.slots.remove(&id);
        } else {
            self.admit(id);
        }
    }

    /// Puts an expected partition on the tape, once its data has arrived and any earlier departure
    /// from this worker is complete.
    fn admit(&mut self, id: PartitionId) {
        let Some(slot) = self.slots.get_mut(&id).filter(|slot| slot.state == State::Away) else {
            return;
        };
        let incoming_partition_for = |next: &Expected| {
            slot.incoming_partitions.iter().position(|(s, p)| *s == next.stamp && p.is_closed())
        };
        let Some(next) = slot.expected.pop_front_if(|next| {
            next.arrival.from.is_none() || incoming_partition_for(next).is_some()
        }) else {
            return;
        };
        let (mut partition, here) =
            (Box::new(Partition::new(id, next.cursor)), self.context.assignment.rank);
        partition.begin_patch(next.stamp.tick.position);
        if let Some(index) = incoming_partition_for(&next) {
            if slot.incoming_partitions.swap_remove(index).1.open(&mut partition).is_none() {
                return self
                    .outbox
                    .inconsistent(format!("partition {id} arrived with data missing"));
            }
            partition.route(next.arrival.routes, here);
        } else {
            let restored = self.restored.as_mut().and_then(|restored| restored.remove(&id));
            for (field, contents) in restored.into_iter().flatten() {
                partition.set_field(field, contents);
            }
            partition.relink(next.arrival.routes, here);
        }
        if let Some(Topology::Grid(grid)) = self.context.schema.topologies.first() {
            partition.is_white = grid.coordinates(id).iter().sum::<u32>() % 2 == 1;
        }
        slot.times = std::mem::take(&mut partition.carried_state.times);
        slot.times.on_moved();
        (slot.state, slot.partition) = (State::Woken, Some(partition));
        self.woken.push(id);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stencil_model::{Registry, Schema};
    use stencil_placement::{Arrival, Routes};
    use stencil_protocol::worker::Join;
    use stencil_protocol::{Assignment, Attempt, JobId, Position, RankId};

    use super::*;

    #[test]
    fn a_patch_wakes_only_the_partitions_that_it_concerns() {
        let join = Join {
            assignment: Assignment { job: JobId(0), attempt: Attempt(1), rank: RankId(0) },
            incarnation: Default::default(),
            position: Position(0),
            schema: Schema::default(),
            templates: Vec::new(),
            restore: Vec::new(),
            debugging: None,
        };
        let mut run = Run::new(join, 0, 1, Arc::new(Registry::default()));
        let arrival =
            |id| Arrival { partition: PartitionId(id), from: None, routes: Routes::default() };
        let first = SharePatch { arrivals: (0..100).map(arrival).collect(), ..Default::default() };
        let second = SharePatch {
            arrivals: vec![arrival(100)],
            departures: vec![(PartitionId(1), None)],
            relinks: vec![(PartitionId(2), Routes::default())],
            ..Default::default()
        };
        for (position, share, woken) in [(0, first, 100), (1, second, 3)] {
            run.unroller.stamp.tick.position = Position(position);
            run.unroll_patch(Patch { share, addresses: Vec::new(), refresh: Vec::new() });
            assert_eq!(run.woken.len(), woken);
            run.advance();
            run.check_invariants();
            assert!(run.tape.front().is_none());
        }
    }
}
