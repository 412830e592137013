//! Hands ready partitions to cores, and takes them back.

use std::sync::Arc;
use std::time::Duration;

use stencil_model::Halo;
use stencil_protocol::worker::Stage;

use super::slot::State;
use super::{Affinity, Run};
use crate::engine::Core;
use crate::engine::partition::Partition;
use crate::engine::splitting::{TaskKind, edges};
use crate::engine::tape::{Amendment, Cursor, Tape, Work};

impl Run {
    pub fn ready(&self) -> usize {
        if self.halted { 0 } else { self.ready.len() }
    }

    pub fn start(&mut self, core: &mut Core, affinity: Option<Affinity>) -> bool {
        if self.ready() == 0 {
            return false;
        }
        // Comparing first spares every core a write to the same reference count.
        if !core.context.as_ref().is_some_and(|context| Arc::ptr_eq(context, &self.context)) {
            core.context = Some(self.context.clone());
        }
        let Some((id, cursor)) = self.ready.pop(affinity) else { return false };
        let slot = self.slots.get_mut(&id).expect("a ready partition has a slot");
        let mut partition = slot.partition.take().expect("a ready partition is here");
        slot.state = State::Running(cursor, partition.load());
        let step = self.tape.get(cursor).expect("a ready partition is at a step");
        (core.id, core.stamp, core.iteration) = (id, step.stamp, step.iteration);
        (core.launch, core.departs_to) = (None, None);
        core.slack = self.worker_load.slack(&partition.carried_state.load);
        core.sent_early = partition.splitting.edges_sent();
        core.task_kind = partition.splitting.next();
        core.sends.clear();
        match &step.work {
            Work::Launch(launch, params) => {
                partition.last_core = affinity.map(|affinity| affinity.core);
                core.launch = Some(launch.clone());
                core.params.clear();
                core.params.extend(params.iter().filter_map(|cell| cell.get()));
                partition.sent_until = list_sends(&self.tape, cursor.next(), core);
                if core.task_kind == TaskKind::Edges {
                    let schema = &*self.context.schema;
                    core.sends.retain(|&(send, _)| edges::can_supply(schema, launch, send));
                }
            }
            Work::Patch(amendments) => {
                let Some(&Amendment::Move(to)) = amendments.get(&id) else {
                    unreachable!("at a patch, only a move needs a core");
                };
                core.departs_to = Some(to);
                partition.carried_state.stages = std::mem::take(&mut slot.stages);
            }
            _ => partition.sent_until = list_sends(&self.tape, cursor, core),
        }
        core.partition = Some(partition);
        true
    }

    pub fn finish(&mut self, core: &mut Core, elapsed: Duration) {
        if let Some(fault) = core.fault.take() {
            *core = Core::default();
            return self.halt(fault);
        }
        let State::Running(cursor, before) = self.slots[&core.id].state else {
            unreachable!("only a running partition finishes");
        };
        self.worker_load.remove(before);
        match core.partition.take() {
            Some(partition) => self.take_back(partition, core, elapsed),
            None => {
                self.count_passed(cursor);
                self.on_departed(core.id);
            }
        }
        self.advance();
    }

    fn take_back(&mut self, mut partition: Box<Partition>, core: &mut Core, elapsed: Duration) {
        self.count_time(&mut partition, core, elapsed);
        // Otherwise the partition stays at the launch, for its next task.
        if core.task_kind == TaskKind::Whole {
            self.deliver_local_halos(&partition, core);
            if core.launch.is_some() {
                self.contribute(core.stamp.tick, &core.reductions);
                self.pass(&mut partition);
            }
        }
        let slot = self.slots.get_mut(&core.id).expect("a running partition has a slot");
        (slot.state, slot.partition) = (State::Woken, Some(partition));
        self.woken.push(core.id);
    }

    /// Adds a task's time to every measure, and its partition's new load to the worker's.
    fn count_time(&mut self, partition: &mut Partition, core: &mut Core, elapsed: Duration) {
        let kernel = core.kernel().filter(|_| core.task_kind == TaskKind::Whole);
        let load = kernel.map_or(elapsed, |kernel| partition.splitting.load(kernel, elapsed));
        partition.carried_state.load.add(core.iteration, kernel, load);
        self.worker_load.add(partition.load());
        self.tape.get_mut(partition.cursor).expect("a task is at a step").busy += elapsed;
        if let Some(kernel) = core.kernel() {
            self.task_times.add(kernel, core.stamp.tick, core.iteration, elapsed);
        }
        let slot = self.slots.get_mut(&core.id).expect("a running partition has a slot");
        let stage = core.launch.as_ref().map(|l| Stage { kernel: l.kernel, over: l.over });
        slot.stages.add(core.iteration, stage, load.as_nanos() as u64, core.sent_bytes);
        if let Some(launch) = &core.launch
            && self.context.schema.auto_tiles().is_some()
        {
            let waited = if launch.halos.is_empty() { Duration::ZERO } else { core.waited };
            self.lateness.add(waited, elapsed);
            partition.splitting.end(launch.kernel, core.task_kind, elapsed);
        }
    }

    fn deliver_local_halos(&mut self, partition: &Partition, core: &mut Core) {
        let mut outgoing = core.outgoing.iter_mut();
        for &(exchange, stamp) in &core.sends {
            let (links, owners) = partition.links(exchange);
            for ((link, &owner), halo) in links.iter().zip(owners).zip(&mut outgoing) {
                if owner == self.context.assignment.rank {
                    let data = std::mem::replace(&mut halo.data, self.pool.buffer());
                    self.deliver(link.neighbour, stamp, Halo { data, ..*halo });
                }
            }
        }
    }
}

/// Adds to the task the sends that follow at once, while the field is still in this core's
/// cache, and returns where they end.
fn list_sends(tape: &Tape, mut cursor: Cursor, core: &mut Core) -> Cursor {
    for step in tape.from(cursor) {
        match step.work {
            Work::Send(exchange) => core.sends.push((exchange, step.stamp)),
            Work::Mark(_) => {}
            _ => break,
        }
        cursor = cursor.next();
    }
    cursor
}
