//! The loop of one core: run some tasks, poll the network, and take the next ones.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::TaskObserver;
use super::batch::Batch;
use super::coalesce;
use super::links::Unflushed;
use super::mail::Mail;
use super::shared::{Shared, State};
use super::spin_policy::SpinPolicy;
use crate::Core;
use crate::engine::Affinity;

/// A ready task is left for the idle core that last ran its partition. Another core takes it after
/// this long plus the cost of a change of cores, since the first may have lost its CPU.
const HEAD_START: Duration = Duration::from_micros(8);

/// A core waits while more than this is queued on a link, so that the queue never holds a whole
/// second copy of a large partition that is moving.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

/// Why a core has stopped spinning.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Waking {
    /// There may be a task for it.
    Called,
    /// A task has waited too long for another core.
    Impatient,
    /// It has been idle for long enough to sleep.
    Drowsy,
}

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    observer: &'a dyn TaskObserver,
    /// The links that this thread has used under `wiring`; `None` if the assignment was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: u64,
    /// The workers that the current batch has sent to.
    fed: Vec<SocketAddr>,
    unflushed: Unflushed,
    /// When its last task ended.
    idle_since: Instant,
    /// Since when, while it has been idle, a task has been left for some core.
    left_since: Option<Instant>,
    spin_policy: SpinPolicy,
}

pub fn run(shared: &Arc<Shared>, index: usize, owns_cpu: bool, observer: &dyn TaskObserver) -> ! {
    let mut thread = Thread {
        shared,
        index,
        observer,
        links: FxHashMap::default(),
        wiring: 0,
        fed: Vec::new(),
        unflushed: Unflushed::default(),
        idle_since: Instant::now(),
        left_since: None,
        spin_policy: SpinPolicy::new(),
    };
    let mut state = shared.lock();
    let (mut batch, mut core) = (shared.batches[index].lock(), Box::<Core>::default());
    loop {
        thread.take_tasks(state, &mut batch);
        let (mut due, mut is_tight) = (None, false);
        while batch.begin(&mut core) {
            let elapsed = MutexGuard::unlocked(&mut batch, || thread.execute(&mut core));
            let slack = core.slack(elapsed);
            let allowed = thread.idle_since + coalesce::wait_allowed(slack, core.is_tight());
            due = Some(allowed.min(due.unwrap_or(allowed)));
            is_tight |= core.is_tight();
            if owns_cpu {
                thread.spin_policy.on_task_ended(slack);
            }
            batch.end(&mut core, elapsed);
        }
        state = shared.lock_with(shared.collect(false));
        state.coalescer.on_ended(index, due.expect("a batch has a task"), thread.fed.drain(..));
        if owns_cpu && is_tight {
            state.tight_task_ended = Some(thread.idle_since);
        }
        batch.tasks().iter_mut().for_each(|task| state.engine.finish(&mut task.core, task.elapsed));
    }
}

impl<'a> Thread<'a> {
    /// Waits until `batch` has a task.
    fn take_tasks(&mut self, mut state: MutexGuard<'a, State>, batch: &mut Batch) {
        let mut waking = Waking::Called;
        self.left_since = None;
        loop {
            let State { engine, is_spinning, .. } = &mut *state;
            let idle = if waking == Waking::Called { &is_spinning[..] } else { &[] };
            let started = batch.refill(engine, Affinity { core: self.index, idle });
            self.shared.dispatch(&mut state, &mut self.unflushed);
            let now = Instant::now();
            if started {
                let ends = batch.forecast().map(|length| now + length);
                state.coalescer.on_started(self.index, ends, batch.destinations());
            }
            state.release_halos(now, &mut self.unflushed);
            if started {
                self.shared.unlock_and_wake(state);
                return self.unflushed.flush();
            }
            if waking != Waking::Drowsy || !self.unflushed.is_empty() {
                state.is_spinning[self.index] = true;
                self.spin_policy.begin(now, state.tight_task_ended);
                let patience = HEAD_START + state.engine.core_change_cost();
                drop(state);
                let mail;
                (waking, mail) = self.spin(now, patience);
                state = self.shared.lock_with(mail);
                state.is_spinning[self.index] = false;
            } else if state.listening {
                self.shared.sleep(&mut state);
                waking = Waking::Called;
            } else {
                state.listening = true;
                drop(state);
                state = self.shared.lock_with(self.shared.collect(true));
                (state.listening, waking) = (false, Waking::Called);
            }
        }
    }

    /// Watches the engine and the network for a while. A task that is left for another core is taken
    /// after `patience`.
    fn spin(
        &mut self,
        mut now: Instant,
        patience: Duration,
    ) -> (Waking, Option<MutexGuard<'a, Mail>>) {
        self.unflushed.flush();
        loop {
            let is_left = self.shared.calls.is_any_called();
            self.left_since = is_left.then(|| self.left_since.unwrap_or(now));
            if self.left_since.take_if(|since| now - *since >= patience).is_some() {
                return (Waking::Impatient, None);
            } else if self.shared.calls.answer(self.index) {
                return (Waking::Called, None);
            } else if !self.spin_policy.goes_on(now, self.shared.is_resting()) {
                return (Waking::Drowsy, None);
            }
            if let Some(mail) = self.shared.collect(false) {
                return (Waking::Called, Some(mail));
            }
            now = Instant::now();
        }
    }

    /// Runs a task and queues its halos. Returns how long that took.
    fn execute(&mut self, core: &mut Core) -> Duration {
        let assignment = core.assignment();
        if self.wiring != core.wiring() {
            self.wiring = core.wiring();
            self.links.clear();
        }
        if let (Some(assignment), Some((kernel, partition, iteration))) = (assignment, core.place())
        {
            self.shared.activity.begin(self.index, assignment.job, partition);
            self.observer.begin(self.index, assignment.job, kernel, partition, iteration);
            self.shared.tracer.begin(self.index, assignment.job, kernel, partition, iteration);
        }
        let task = assignment.zip(core.place().map(|(_, partition, _)| partition));
        let on_band = |kernel: &str, iteration| {
            if let Some((assignment, partition)) = task {
                self.observer.begin(self.index, assignment.job, kernel, partition, iteration);
            }
        };
        let began = Instant::now();
        core.execute_observed(on_band, |address, header, payload| {
            if let Some(link) =
                self.links.entry(address).or_insert_with(|| self.shared.link(assignment, address))
            {
                wait_for_room(self.shared, link);
                link.push_buffer(header, payload);
                if !self.fed.contains(&address) {
                    self.fed.push(address);
                }
            }
        });
        let ended = Instant::now();
        self.shared.tracer.end(self.index);
        self.observer.end(self.index);
        self.shared.activity.end(self.index);
        core.set_waited(began - std::mem::replace(&mut self.idle_since, ended));
        ended - began
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.poll_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
