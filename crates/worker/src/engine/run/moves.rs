//! Patches, and the arrivals and departures that they order. Each partition that a patch concerns
//! applies it when its own cursor reaches it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stencil_model::{PartitionId, Topology};
use stencil_placement::{Arrival, SharePatch};
use stencil_protocol::peer::{Content, Transfer};
use stencil_protocol::worker::{PackRead, Patch, SavedField};
use stencil_protocol::{Position, RankId};

use super::Run;
use super::outbox::Outbox;
use crate::engine::board::State;
use crate::engine::context::Context;
use crate::engine::load::Load;
use crate::engine::partition::Partition;
use crate::engine::tape::{Amendment, Cursor, Mark, Stamp, Work};
use crate::engine::transfer::{ArrivedPartition, Post};
use crate::engine::{Action, frame};

/// An arrival that a patch has ordered.
pub struct Expected {
    arrival: Arrival,
    /// The stamp of that patch.
    stamp: Stamp,
    /// The step after the patch.
    cursor: Cursor,
    /// The partition's contents, once another worker has sent them.
    contents: Option<Box<ArrivedPartition>>,
}

/// Turns the messages of transfers into actions.
struct Frames<'a>(&'a Context, &'a mut Outbox);

impl Post for Frames<'_> {
    fn send(
        &mut self,
        to: RankId,
        stamp: Stamp,
        id: PartitionId,
        message: Transfer,
        payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let mut frame = frame::join(&self.0.header(to, stamp, Content::Transfer(id, message)), &[]);
        payload(&mut frame);
        self.1.push(Action::Send(self.0.addresses[&to], frame));
    }

    fn trim(&mut self, to: RankId) {
        self.1.push(Action::Trim(self.0.addresses[&to]));
    }

    fn read(&mut self, reads: Vec<PackRead>) {
        self.1.push(Action::Restore(self.0.assignment, reads));
    }
}

impl Run {
    /// Where a partition that is away will join the tape, and the rank that sends it.
    pub(super) fn next_arrival(&self, id: PartitionId) -> Option<(Cursor, RankId)> {
        let next = self.expected.get(&id)?.front()?;
        Some((next.cursor, next.arrival.from?))
    }

    pub(super) fn unroll_patch(&mut self, Patch { share, addresses, refresh }: Patch) {
        let SharePatch { arrivals, departures, mut reroutes, relinks, branch } = share;
        self.add_addresses(addresses);
        self.homes.add(arrivals.iter().map(|arrival| arrival.partition), &self.context.schema);
        let audiences = &mut self.unroller.audiences;
        relinks.iter().for_each(|(id, routes)| audiences.set(*id, routes));

        reroutes.sort_unstable();
        let reroutes = reroutes.chunk_by(|a, b| a.partition == b.partition);
        let mut amendments = BTreeMap::new();
        amendments
            .extend(reroutes.map(|some| (some[0].partition, Amendment::Reroute(some.to_vec()))));
        amendments.extend(relinks.into_iter().map(|(id, routes)| (id, Amendment::Relink(routes))));
        amendments.extend(departures.iter().map(|&(id, to)| (id, Amendment::Depart(to))));
        self.unroller.audiences.begin_patch(amendments.keys().copied());
        let stamp = self.unroller.stamp;
        self.push(Work::Patch(Arc::new(amendments)));
        self.transfers.begin(
            stamp,
            departures.iter().filter(|(_, to)| to.is_some()).count(),
            arrivals.iter().filter_map(|arrival| Some((arrival.partition, arrival.from?))),
            &mut Frames(&self.context, &mut self.outbox),
        );

        departures.iter().for_each(|&(id, _)| self.unroller.audiences.remove(id));
        if let Some(branch) = branch {
            self.unroller.branch = branch;
        }
        for arrival in arrivals {
            let id = arrival.partition;
            self.unroller.audiences.set(id, &arrival.routes);
            let expected = Expected { arrival, stamp, cursor: self.tape.end(), contents: None };
            self.expected.entry(id).or_default().push_back(expected);
            self.admit(id);
        }
        self.push(Work::Mark(Mark::Arrivals));
        self.push_exchanges(refresh.into_iter(), true);
    }

    pub(super) fn on_transfer(
        &mut self,
        id: PartitionId,
        stamp: Stamp,
        message: Transfer,
        payload: &[u8],
    ) {
        let frames = &mut Frames(&self.context, &mut self.outbox);
        match self.transfers.on_message(stamp, id, message, payload, frames) {
            Ok(None) => {}
            Ok(contents) => {
                let expected =
                    self.expected.get_mut(&id).into_iter().flatten().find(|it| it.stamp == stamp);
                expected.expect("only an expected partition has credit").contents = contents;
                self.admit(id);
            }
            Err(why) => self.outbox.inconsistent(format!("partition {id} {why}")),
        }
    }

    /// Learns where stores hold the partitions that the patch at `position` brings.
    pub fn on_sources(&mut self, position: Position, reads: Vec<PackRead>) {
        self.transfers.sources.insert(position, reads);
    }

    pub fn read_ahead(&mut self, reads: Vec<PackRead>) {
        if self.restored.is_some() {
            self.transfers.read_ahead(reads, &mut Frames(&self.context, &mut self.outbox));
        }
    }

    /// Takes the fields that were read for a patch.
    pub(super) fn on_loaded(&mut self, pieces: Vec<SavedField>) {
        self.transfers.on_read(pieces, &mut Frames(&self.context, &mut self.outbox));
    }

    /// Takes a partition off the tape, at a patch that moves it `to` a rank or else removes it.
    pub(super) fn depart(&mut self, id: PartitionId, to: Option<RankId>) {
        let shared = self.board.slots.get(id);
        let mut slot = shared.lock();
        let mut partition = *slot.partition.take().expect("a partition that departs is here");
        partition.residence = None;
        self.context.spares.take(id);
        partition.carried_state.times = std::mem::take(&mut slot.times);
        (slot.state, slot.load) = (State::Away, Load::default());
        let step = self.tape.get(partition.cursor).expect("it is at the patch");
        step.tally.as_ref().expect("a patch is counted").pass(slot.take_terms(Load::default()));
        let is_unused = slot.inbox.is_empty();
        drop(slot);
        if let Some(to) = to {
            let frames = &mut Frames(&self.context, &mut self.outbox);
            self.transfers.depart(partition, to, step.stamp, frames);
        }
        if self.expected.contains_key(&id) {
            return self.admit(id);
        }
        self.homes.remove(id);
        if is_unused {
            self.board.slots.remove(id);
            self.publisher.removals += 1;
        }
    }

    /// Puts an expected partition on the tape, once its data has arrived and any earlier departure
    /// from this worker is complete.
    fn admit(&mut self, id: PartitionId) {
        let shared = self.board.slots.get(id);
        let mut slot = shared.lock();
        let Some(expected) = self.expected.get_mut(&id).filter(|_| slot.state == State::Away)
        else {
            return;
        };
        let has_data = |next: &mut Expected| next.arrival.from.is_none() || next.contents.is_some();
        let Some(next) = expected.pop_front_if(has_data) else { return };
        if expected.is_empty() {
            self.expected.remove(&id);
        }
        let (mut partition, here) =
            (Box::new(Partition::new(id, next.cursor)), self.context.assignment.rank);
        partition.begin_patch(next.stamp.tick.position);
        if let Some(contents) = next.contents {
            contents.finish(&mut partition).expect("all of its stream has arrived");
            partition.route(next.arrival.routes, here);
        } else {
            let restored = self.restored.as_mut().and_then(|restored| restored.remove(&id));
            for (_, field, checkpoint, contents) in restored.into_iter().flatten() {
                partition.set_field(field, contents);
                partition.note_saved(field, checkpoint);
            }
            partition.relink(next.arrival.routes, here);
        }
        if let Some(Topology::Grid(grid)) = self.context.schema.topologies.first() {
            partition.is_white = grid.coordinates(id).iter().sum::<u32>() % 2 == 1;
        }
        slot.times = std::mem::take(&mut partition.carried_state.times);
        slot.times.on_moved();
        (slot.state, slot.partition) = (State::Woken, Some(partition));
        (slot.home, slot.core) = (self.homes.of(id), self.homes.of(id));
        self.publisher.arrived.push(id);
    }
}

#[cfg(test)]
mod tests {
    use stencil_model::{Registry, Schema};
    use stencil_placement::Routes;
    use stencil_protocol::worker::Join;
    use stencil_protocol::{Assignment, Attempt, JobId, Position, RankId};

    use super::*;
    use crate::engine::board::Board;

    #[test]
    fn a_patch_wakes_only_the_partitions_that_it_concerns() {
        let join = Join {
            assignment: Assignment {
                job: JobId(0),
                attempt: Attempt(1),
                rank: RankId(0),
                origin: 0,
            },
            incarnation: Default::default(),
            position: Position(0),
            schema: Schema::default(),
            templates: Vec::new(),
            restore: Vec::new(),
            debugging: None,
            umask: None,
            published_until: 0,
            exported_results: Default::default(),
        };
        let (loader, clock) = (Arc::new(Registry::default()), Arc::new(Default::default));
        let board = Arc::new(Board::new(1));
        let mut run = Run::new(join, 0, board.clone(), Default::default(), loader, clock);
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
            run.publish();
            assert_eq!(board.signals.queued(0), woken);
            board.walk_woken();
            run.advance();
            run.check_invariants();
            assert!(run.tape.front().is_none());
        }
    }
}
