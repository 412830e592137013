//! Answers the leader's questions about load and delay.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stencil_model::PartitionId;
use stencil_placement::Branch;
use stencil_protocol::RankId;
use stencil_protocol::worker::{
    Cause, FromWorker, KernelHistory, Loads, PartitionLoad, RunningTask, Wait,
};

use super::Run;
use crate::engine::TaskKind;
use crate::engine::board::{Slot, State};
use crate::engine::ghosts::tile_in;
use crate::engine::load::Load;
use crate::engine::tape::{Cursor, TapeStep, Work};

const WAITS_MAX: usize = 8;

/// The root tells its launches' times after ever more grants, up to this many.
const LAUNCH_TIMES_GRANTS_MAX: u64 = 256;

/// A task that is shorter than this raises no limit of the leader's.
const BRIEF_MS: u64 = 500;

impl Run {
    pub fn tell_loads(&mut self, most: usize) {
        let mut partitions = self.each_slot(|partition, slot| {
            let Load { iteration_ns, state_bytes } = slot.load;
            (slot.state != State::Away && partition == tile_in(partition))
                .then_some(PartitionLoad { partition, iteration_ns, state_bytes })
        });
        partitions.sort_unstable_by_key(|load| (Reverse(load.iteration_ns), load.partition));
        partitions.truncate(most);

        let (mut exchanges, mut exchange_bytes, mut kernels) = (0.0, 0, BTreeMap::new());
        for slot in partitions.iter().map(|load| self.board.slots.get(load.partition)) {
            let times = &slot.lock().times;
            exchanges += times.exchanges_per_iteration() / partitions.len() as f32;
            exchange_bytes += times.bytes_per_exchange() / partitions.len() as u64;
            for (kernel, ns) in times.kernel_costs_ns() {
                *kernels.entry(self.context.schema.kernel(kernel).name.clone()).or_default() += ns;
            }
        }
        let exchanges_per_mille = (exchanges * 1e3) as u32;
        let loads =
            Loads { partitions, exchanges_per_mille, exchange_bytes, kernels, resident_bytes: 0 };
        self.outbox.tell(|assignment| FromWorker::Loads(assignment, loads));
    }

    /// Gives the leader what it needs to choose the depth of ghost zones, if that is due.
    pub(super) fn tell_launch_times(&mut self) {
        let grants = self.grants_done;
        let is_due = grants.is_power_of_two() || grants.is_multiple_of(LAUNCH_TIMES_GRANTS_MAX);
        let is_root = matches!(self.unroller.branch, Branch::Inside { parent: None, .. });
        if !(is_due && is_root && self.has_peers() && self.context.schema.auto_tiles().is_some()) {
            return;
        }
        let latest = self.each_slot(|id, Slot { times, .. }| {
            let latest = |kernel| Some((kernel, times.latest(kernel, TaskKind::Launch)?));
            (id == tile_in(id)).then(|| Vec::from_iter(times.kernels().filter_map(latest)))
        });
        // After a restore, the first grant can end when only a few tiles have run. They stand for all.
        let tiles_a_core = latest.len() as f64 / self.board.cores() as f64;
        let mut sums = BTreeMap::<_, (f64, f64)>::new();
        for (kernel, time) in latest.into_iter().flatten() {
            let (us, tiles) = sums.entry(kernel).or_default();
            (*us, *tiles) = (*us + time.as_secs_f64() * 1e6, *tiles + 1.0);
        }
        if !sums.is_empty() {
            let times = sums
                .into_iter()
                .map(|(kernel, (us, tiles))| (kernel, (us / tiles * tiles_a_core) as u32))
                .collect();
            self.outbox.tell(|assignment| FromWorker::LaunchTimes(assignment, times));
        }
    }

    pub fn tell_waits(&mut self) {
        let mut waits = self.waits();
        let residents = self.computing_residents().into_iter().flatten().take(WAITS_MAX);
        let own = Wait { cause: Cause::Resident, ..self.own_wait() };
        waits.extend(residents.map(|id| Wait { partition: Some(id), ..own.clone() }));
        self.outbox.tell(|assignment| FromWorker::Waits(assignment, waits));
    }

    pub fn computing_residents(&self) -> Option<Vec<PartitionId>> {
        self.context.kernel_frames.computing.lock().as_ref().map(|list| list())
    }

    /// See [`Engine::awaited`](crate::Engine::awaited). The worker does not know whom residents wait for.
    pub fn awaited(&self) -> Option<Option<RankId>> {
        Some(match self.waits().into_iter().min_by_key(Wait::urgency)?.cause {
            Cause::Halo { rank, .. } | Cause::Move(rank) => Some(rank),
            Cause::Reduction(rank) => match &self.unroller.branch {
                Branch::Inside { children, .. } if children.contains(&rank) => Some(rank),
                _ => None,
            },
            Cause::Grant => return None,
            _ => self.computing_residents().is_none().then_some(self.assignment().rank),
        })
    }

    /// Whether the run can make progress without another message.
    pub fn is_busy(&self) -> bool {
        let is_running = |_, slot: &Slot| matches!(slot.state, State::Running(_)).then_some(());
        self.restored.is_none()
            || self.transfers.is_reading()
            || self.has_yielded
            || self.headroom.is_sending()
            || self.board.while_still(|has_work| has_work || !self.each_slot(is_running).is_empty())
    }

    /// The tasks that are in a kernel.
    pub fn running_tasks(&self) -> Vec<RunningTask> {
        self.each_slot(|id, slot| {
            let State::Running(cursor) = slot.state else { return None };
            let step = self.tape.get(cursor)?;
            let Work::Launch(launch, _) = &step.work else { return None };
            let (kernel, iteration, tick) = (launch.kernel, step.iteration, step.stamp.tick);
            let place = self.context.place(kernel, Some(tile_in(id)), iteration);
            let has_history = self.kernel_histories.has_history(kernel, tick);
            Some(RunningTask { place, kernel, attempt: step.stamp.attempt, tick, has_history })
        })
    }

    pub fn kernel_history(&self) -> Vec<KernelHistory> {
        self.kernel_histories.history(self.assignment().attempt)
    }

    /// Has the next report carry the histories, which must outlast this process. A job may declare
    /// a kernel for each step, so those that ran once and briefly are left out.
    pub(super) fn report_histories(&mut self) {
        self.collect(false);
        let mut kernels = self.kernel_history();
        if !kernels.is_empty() {
            kernels.retain(|it| it.second_launch.is_some() || it.longest_ms >= BRIEF_MS);
            self.watermark.set_histories(kernels);
        }
    }

    /// What the partitions wait for, beginning with those that are furthest behind.
    pub fn waits(&self) -> Vec<Wait> {
        let mut waits = self.each_slot(|id, slot| self.wait_of(id, slot));
        waits.push(self.own_wait());
        waits.sort_unstable_by_key(|wait| (wait.tick, wait.partition));
        waits.truncate(WAITS_MAX);
        waits
    }

    /// What `look` finds in the slots, in the order of their partitions.
    fn each_slot<T>(&self, look: impl Fn(PartitionId, &Slot) -> Option<T>) -> Vec<T> {
        let mut found = BTreeMap::new();
        self.board.slots.visit(|id, slot| found.extend(look(id, slot).map(|it| (id, it))));
        found.into_values().collect()
    }

    /// What the worker as a whole waits for.
    fn own_wait(&self) -> Wait {
        let (tick, iteration) = (self.unroller.stamp.tick, self.unroller.iteration);
        let wait = |cause| Wait { tick, iteration, partition: None, kernel: None, cause };
        match self.reductions.awaited().or(self.gate.awaited()) {
            _ if self.restored.is_none() => wait(Cause::Restore),
            Some((tick, rank)) => Wait { tick, ..wait(Cause::Reduction(rank)) },
            None => wait(Cause::Grant),
        }
    }

    fn wait_of(&self, id: PartitionId, slot: &Slot) -> Option<Wait> {
        let here = slot.partition.as_deref();
        let (cursor, cause) = match slot.state {
            State::Running(cursor) => (cursor, Cause::Running),
            State::Ready(_) | State::Woken | State::Departing => (here?.cursor, Cause::Core),
            State::Parked => (here?.cursor, Cause::Value),
            State::Idle => return None,
            State::Away if self.transfers.is_reading() => {
                (self.next_arrival(id)?.0, Cause::Restore)
            }
            State::Away => self.next_arrival(id).map(|(at, from)| (at, Cause::Move(from)))?,
            State::Receiving(stamp, _) => {
                let cursor = here?.cursor;
                let Work::Receive(exchange, _) = self.tape.get(cursor)?.work else { return None };
                let (links, owners) = here?.links(exchange);
                let missing = slot.inbox.first_missing(stamp, &links)?;
                let field = self.context.schema.field(exchange.channel.field).name.clone();
                let (partition, rank) = (links[missing].neighbour, owners[missing]);
                (cursor, Cause::Halo { field, partition, rank })
            }
        };
        let TapeStep { stamp, iteration, .. } = *self.tape.get(cursor)?;
        Some(Wait {
            tick: stamp.tick,
            iteration,
            partition: Some(tile_in(id)),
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
