//! Hands ready partitions to cores, and takes them back.

use std::time::Duration;

use stencil_model::Halo;

use super::slot::State;
use super::{Affinity, Run};
use crate::engine::core::Forecast;
use crate::engine::partition::Partition;
use crate::engine::tape::{Cursor, Work};
use crate::engine::{Core, TaskKind};

impl Run {
    pub fn ready(&self) -> usize {
        if self.outbox.is_halted() { 0 } else { self.ready.len() }
    }

    pub fn homes(&self) -> impl Iterator<Item = usize> {
        self.ready.homes().filter(|_| !self.outbox.is_halted())
    }

    pub fn core_change_cost(&self) -> Duration {
        self.worker_load.core_change_cost(self.slots.len())
    }

    pub fn start(&mut self, core: &mut Core, affinity: Option<Affinity>) -> bool {
        assert!(!self.outbox.is_halted(), "a run that has stopped has no ready tasks");
        let Some(id) = self.ready.pop(affinity) else { return false };
        let slot = self.slots.get_mut(&id).expect("a ready partition has a slot");
        let (State::Ready(kind), Some(mut partition)) = (slot.state, slot.partition.take()) else {
            unreachable!("a partition in the queue is here, and ready");
        };
        slot.state = State::Running(partition.cursor);
        let slack = self.worker_load.slack(slot.load.iteration_ns);
        let mut forecast = Forecast { length: Some(Duration::ZERO), slack, ..Forecast::default() };
        let step = self.tape.get(partition.cursor).expect("a ready partition is at a step");
        if let Work::Launch(launch, _) = &step.work {
            partition.last_core = affinity.map(|affinity| affinity.core);
            forecast.length = slot.times.latest(launch.kernel, kind);
            forecast.launch_length =
                slot.times.latest(launch.kernel, TaskKind::Launch).unwrap_or_default();
        }
        core.assign(&self.context, &self.tape, partition, kind, forecast);
        true
    }

    /// Undoes [`Self::start`]. The partition is not walked, since it counts the task's sends as made.
    pub fn put_back(&mut self, core: &mut Core) {
        let partition = core.release().expect("a task that has not run has no fault");
        let slot = self.slots.get_mut(&partition.id).expect("a running partition has a slot");
        let kind = core.task_kind();
        self.ready.push(&partition, kind, self.worker_load.slack(slot.load.iteration_ns), false);
        (slot.state, slot.partition) = (State::Ready(kind), Some(partition));
    }

    pub fn finish(&mut self, core: &mut Core, elapsed: Duration) {
        let id = core.partition_id();
        let State::Running(cursor) = self.slots[&id].state else {
            unreachable!("only a running partition finishes");
        };
        match core.release() {
            Err(fault) => return self.outbox.halt(fault),
            Ok(partition) => {
                self.count_time(cursor, core, elapsed);
                self.collect_files(cursor, core);
                self.take_back(partition, core);
            }
        }
        self.advance();
    }

    fn take_back(&mut self, mut partition: Box<Partition>, core: &mut Core) {
        // After its edges, the partition stays at the launch for the whole task.
        if core.task_kind() != TaskKind::Edges {
            core.visit_halos_for(
                self.context.assignment.rank,
                &partition,
                |reader, stamp, halo| {
                    let data = std::mem::replace(&mut halo.data, self.pool.buffer());
                    self.deliver(reader, stamp, Halo { data, ..*halo });
                },
            );
            for _ in core.launches() {
                let step = self.tape.get(partition.cursor).expect("a task is at a step");
                self.reductions.contribute(step.stamp.tick, core.reductions());
                self.pass(&mut partition);
            }
        }
        let id = partition.id;
        let slot = self.slots.get_mut(&id).expect("a running partition has a slot");
        (slot.state, slot.partition) = (State::Woken, Some(partition));
        // A partition that has just added to a reduction does not go depth first. The other
        // partitions then add their terms sooner, and later work hides the wait for the total.
        self.walk(id, core.launches().any(|launch| launch.reductions.is_empty()));
    }

    /// Moves the files that a task has used to its launches, of which the first is at `cursor`.
    fn collect_files(&mut self, cursor: Cursor, core: &mut Core) {
        for used in core.take_files() {
            let offset = self.tape.from(cursor).position(|step| step.serial == used.serial);
            let at = Cursor(cursor.0 + offset.unwrap_or(0) as u64);
            let step = self.tape.get_mut(at).expect("a task is at a step");
            if !used.is_covered_by(&step.files) {
                step.files.push(used);
            }
        }
    }

    /// Counts the time of a task that began at `cursor`.
    fn count_time(&mut self, cursor: Cursor, core: &Core, elapsed: Duration) {
        let slot =
            self.slots.get_mut(&core.partition_id()).expect("a running partition has a slot");
        let step = self.tape.get_mut(cursor).expect("a task is at a step");
        step.busy += elapsed;
        core.sent_bytes().into_iter().for_each(|bytes| slot.times.add_exchange(bytes));
        let kernels = core.launches().map(|launch| launch.kernel);
        slot.times.add(step.iteration, kernels, core.task_kind(), elapsed);
        let Some(launch) = core.launches().next() else { return };
        self.kernel_histories.add(launch.kernel, step.stamp.tick, step.iteration, elapsed);
        if self.context.schema.auto_tiles().is_some() {
            let waited = if launch.halos.is_empty() { Duration::ZERO } else { core.waited() };
            self.lateness.add(waited, elapsed);
        }
    }
}
