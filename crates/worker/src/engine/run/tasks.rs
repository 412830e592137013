//! Hands ready partitions to cores, and takes them back.

use std::sync::Arc;
use std::time::Duration;

use stencil_model::Halo;
use stencil_protocol::worker::Stage;

use super::Run;
use super::slot::State;
use crate::engine::partition::Partition;
use crate::engine::tape::{Amendment, Cursor, Work};
use crate::engine::{Core, edges};

impl Run {
    pub fn ready(&self) -> usize {
        if self.halted { 0 } else { self.ready.len() }
    }

    pub fn start(&mut self, core: &mut Core) -> bool {
        if self.ready() == 0 {
            return false;
        }
        let Some((id, cursor)) = self.ready.pop() else { return false };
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
        core.slack = self.burden.slack(&partition.luggage.load);
        core.sent_early_until = partition.edges.sent_until();
        core.sends.clear();
        match &step.work {
            Work::Launch(launch, params) => {
                core.launch = Some(launch.clone());
                core.params.clear();
                core.params.extend(params.iter().filter_map(|cell| cell.get()));
                partition.sent_until = self.list_sends(cursor.next(), core);
                if partition.edges.are_planned() {
                    let schema = &self.context.schema;
                    core.sends.retain(|&(send, _)| edges::can_supply(schema, launch, send));
                    core.edges = Some(self.parts.pop().unwrap_or_default());
                }
            }
            Work::Patch(amendments) => {
                let Some(&Amendment::Move(to)) = amendments.get(&id) else {
                    unreachable!("at a patch, only a move needs a core");
                };
                core.departs_to = Some(to);
                partition.luggage.stages = std::mem::take(&mut slot.stages);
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
        self.burden.remove(before);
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
        let (kernel, edges) = (core.launch.as_ref().map(|launch| launch.kernel), core.edges.take());
        partition.luggage.load.add(core.iteration, kernel.filter(|_| edges.is_none()), elapsed);
        self.burden.add(partition.load());
        self.tape.get_mut(partition.cursor).expect("a task is at a step").busy += elapsed;
        if let Some(kernel) = kernel {
            self.task_times.add(kernel, core.stamp.tick, core.iteration, elapsed);
        }
        self.keep_halos(&partition, core);
        if self.context.schema.auto_tiles().is_some() {
            let reads_halos = core.launch.as_ref().is_some_and(|launch| !launch.halos.is_empty());
            self.lateness.add(if reads_halos { core.waited } else { Duration::ZERO }, elapsed);
        }
        if let Some((kernel, part)) = kernel.zip(edges) {
            // The partition stays at the launch, which is still to run over the whole tile.
            partition.edges.on_measured(kernel, elapsed);
            self.parts.push(part);
        } else {
            self.deliver_local_halos(&partition, core);
            if core.launch.is_some() {
                self.contribute(core.stamp.tick, &core.reductions);
                self.pass(&mut partition);
            }
        }
        let slot = self.slots.get_mut(&core.id).expect("a running partition has a slot");
        let stage = core.launch.as_ref().map(|l| Stage { kernel: l.kernel, over: l.over });
        slot.stages.add(core.iteration, stage, elapsed.as_nanos() as u64, !core.sends.is_empty());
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
