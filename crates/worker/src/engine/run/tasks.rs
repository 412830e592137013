//! Hands ready partitions to cores, and takes them back.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use stencil_model::{Halo, PartitionId};

use super::Run;
use super::slot::State;
use crate::engine::Core;
use crate::engine::partition::Partition;
use crate::engine::tape::{Amendment, Cursor, Tape, Work};

/// Partitions that need a core.
#[derive(Default)]
pub struct ReadyQueue(BinaryHeap<Reverse<Urgency>>);

/// The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Urgency {
    /// Sends and moves come before kernels: they are short, and others wait for them.
    runs_kernel: bool,
    /// Then the oldest.
    cursor: Cursor,
    short: Reverse<u32>,
    /// Then those whose halos have the network to cross.
    interior: bool,
    peer: u32,
    id: PartitionId,
}

impl ReadyQueue {
    pub fn push(&mut self, partition: &Partition, tape: &Tape) {
        let Partition { id, cursor, .. } = *partition;
        let order = crate::knobs::get(&crate::knobs::ORDER);
        let runs_kernel =
            tape.get(cursor).is_some_and(|step| matches!(step.work, Work::Launch(..)));
        self.0.push(Reverse(Urgency {
            runs_kernel,
            cursor,
            interior: !partition.feeds_others(),
            peer: if order & 1 == 1 { partition.peer } else { 0 },
            short: Reverse(if order & 2 == 2 {
                (((partition.luggage.load.iteration_ns()
                    + if partition.feeds_others() { 6_000_000 } else { 0 })
                    as f64)
                    .log2()
                    * 3.0) as u32
            } else {
                0
            }),
            id,
        }));
    }
}

impl Run {
    pub fn ready(&self) -> usize {
        if self.halted { 0 } else { self.ready.0.len() }
    }

    pub fn start(&mut self, core: &mut Core) -> bool {
        if self.ready() == 0 {
            return false;
        }
        let Some(Reverse(Urgency { id, cursor, .. })) = self.ready.0.pop() else { return false };
        let slot = self.slots.get_mut(&id).expect("a ready partition has a slot");
        let mut partition = slot.partition.take().expect("a ready partition is here");
        slot.state = State::Running(cursor, partition.load());
        // Comparing first spares every core a write to the same reference count.
        if !core.context.as_ref().is_some_and(|context| Arc::ptr_eq(context, &self.context)) {
            core.context = Some(self.context.clone());
        }
        let step = self.tape.get(cursor).expect("a ready partition is at a step");
        (core.id, core.stamp, core.iteration) = (id, step.stamp, step.iteration);
        (core.launch, core.departs_to) = (None, None);
        core.sends.clear();
        match &step.work {
            Work::Launch(launch, params) => {
                core.launch = Some(launch.clone());
                core.params.clear();
                core.params.extend(params.iter().filter_map(|cell| cell.get()));
                partition.sent_until = self.list_sends(cursor.next(), core);
            }
            Work::Patch(amendments) => {
                let Some(&Amendment::Move(to)) = amendments.get(&id) else {
                    unreachable!("at a patch, only a move needs a core");
                };
                core.departs_to = Some(to);
            }
            _ => partition.sent_until = self.list_sends(cursor, core),
        }
        core.partition = Some(partition);
        true
    }

    pub fn finish(&mut self, core: &mut Core, elapsed: Duration) {
        if let Some(trouble) = core.trouble.take() {
            *core = Core::default();
            return self.halt(trouble);
        }
        let State::Running(cursor, before) = self.slots[&core.id].state else {
            unreachable!("only a running partition finishes");
        };
        self.watermark.state_bytes -= before.state_bytes;
        match core.partition.take() {
            Some(partition) => self.take_back(partition, core, elapsed),
            None => {
                self.count_passed(cursor);
                self.on_departed(core.id);
            }
        }
        self.advance();
    }

    /// Adds to the task the sends that follow at once, while the field is still in this core's
    /// cache, and returns where they end.
    fn list_sends(&self, mut cursor: Cursor, core: &mut Core) -> Cursor {
        for step in self.tape.from(cursor) {
            match step.work {
                Work::Send(exchange) => core.sends.push((exchange, step.stamp)),
                Work::Mark(_) => {}
                _ => break,
            }
            cursor = cursor.next();
        }
        cursor
    }

    fn take_back(&mut self, mut partition: Box<Partition>, core: &mut Core, elapsed: Duration) {
        self.watermark.state_bytes += partition.bytes();
        self.watermark.busy += elapsed;
        partition.luggage.load.add(core.iteration, elapsed);
        if core.launch.is_some() {
            partition.last = elapsed;
        }
        self.deliver_local_halos(&partition, core);
        if core.launch.is_some() {
            self.contribute(core.stamp.tick, &core.reductions);
            self.pass(&mut partition);
        }
        let slot = self.slots.get_mut(&core.id).expect("a running partition has a slot");
        (slot.state, slot.partition) = (State::Woken, Some(partition));
        self.woken.push(core.id);
    }

    fn deliver_local_halos(&mut self, partition: &Partition, core: &mut Core) {
        let mut outgoing = core.outgoing.iter_mut();
        for &(exchange, stamp) in &core.sends {
            let (links, owners) = partition.links(exchange);
            for ((link, &owner), halo) in links.iter().zip(owners).zip(&mut outgoing) {
                if owner == self.context.seat.member {
                    let data = std::mem::replace(&mut halo.data, self.pool.buffer());
                    self.deliver(link.neighbour, stamp, Halo { data, ..*halo });
                }
            }
        }
    }
}
