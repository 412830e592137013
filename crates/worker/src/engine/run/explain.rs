//! Answers the leader's questions about load and delay.

use std::cmp::Reverse;

use stencil_model::PartitionId;
use stencil_protocol::worker::{Cause, FromWorker, Loads, PartitionLoad, Wait};

use super::Run;
use super::slot::{Slot, State};
use crate::engine::tape::{Cursor, TapeStep, Work};

const WAITS_MAX: usize = 8;

impl Run {
    pub fn tell_loads(&mut self, most: usize) {
        let mut partitions: Vec<PartitionLoad> =
            self.slots.values().filter_map(Slot::load).collect();
        partitions.sort_unstable_by_key(|load| (Reverse(load.iteration_ns), load.partition));
        partitions.truncate(most);
        self.tell(FromWorker::Loads(self.seat(), Loads { partitions }));
    }

    pub fn tell_waits(&mut self) {
        self.tell(FromWorker::Waits(self.seat(), self.waits()));
    }

    /// Whether it will get further without another message.
    pub fn is_busy(&self) -> bool {
        let has_task = |slot: &Slot| matches!(slot.state, State::Running(..) | State::Ready);
        self.restored.is_none() || self.slots.values().any(has_task)
    }

    /// The hindmost first.
    pub fn waits(&self) -> Vec<Wait> {
        let mut waits: Vec<_> =
            self.slots.iter().filter_map(|(&id, slot)| self.wait_of(id, slot)).collect();
        waits.push(self.own_wait());
        waits.sort_unstable_by_key(|wait| (wait.tick, wait.partition));
        waits.truncate(WAITS_MAX);
        waits
    }

    /// What the worker as a whole waits for.
    fn own_wait(&self) -> Wait {
        let (tick, iteration) = (self.unroller.stamp.tick, self.unroller.iteration);
        let wait = |cause| Wait { tick, iteration, partition: None, kernel: None, cause };
        let reduction = self.reductions.iter().find_map(|(&tick, r)| Some((tick, r.awaited()?)));
        match reduction {
            _ if self.restored.is_none() => wait(Cause::Restore),
            Some((tick, member)) => Wait { tick, ..wait(Cause::Reduction(member)) },
            None => wait(Cause::Grant),
        }
    }

    fn wait_of(&self, id: PartitionId, slot: &Slot) -> Option<Wait> {
        let here = slot.partition.as_deref();
        let (cursor, cause) = match slot.state {
            State::Running(cursor, _) => (cursor, Cause::Running),
            State::Ready | State::Woken => (here?.cursor, Cause::Core),
            State::Parked => (here?.cursor, Cause::Value),
            State::Away => {
                let next = slot.expected.front()?;
                (next.cursor, Cause::Move(next.arrival.from?))
            }
            State::Receiving(stamp, _) => {
                let Work::Receive(exchange, _) = self.tape.get(here?.cursor)?.work else {
                    return None;
                };
                let (links, owners) = here?.links(exchange);
                let missing = slot.inbox.first_missing(stamp, links)?;
                let field = self.context.schema.field(exchange.channel.field).name.clone();
                (here?.cursor, Cause::Halo(field, links[missing].neighbour, owners[missing]))
            }
        };
        let TapeStep { stamp, iteration, .. } = *self.tape.get(cursor)?;
        Some(Wait {
            tick: stamp.tick,
            iteration,
            partition: Some(id),
            kernel: self.next_kernel(cursor),
            cause,
        })
    }

    fn next_kernel(&self, cursor: Cursor) -> Option<String> {
        self.tape.from(cursor).find_map(|step| match &step.work {
            Work::Launch(launch, _) => Some(self.context.schema.kernel(launch.kernel).name.clone()),
            _ => None,
        })
    }
}
