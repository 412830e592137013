//! The loop of one core: run a task, tend the network, take the next task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::TaskObserver;
use super::coalesce;
use super::links::Unflushed;
use super::mail::Mail;
use super::shared::{Shared, State};
use super::spin_policy::SpinPolicy;
use crate::Core;
use crate::engine::Affinity;

/// A busy core looks at the network no more often than this, and waits as long again for each task
/// that is ready: the more work is waiting, the less a new halo can change what runs next.
const POLL_INTERVAL: Duration = Duration::from_micros(10);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(1);

/// How long a core leaves a ready task for the idle core that ran its partition last. That core may
/// have lost its CPU, so the task then goes to whichever asks.
const HEAD_START: Duration = Duration::from_micros(8);

/// A core with more than this queued on a link waits, so a moving partition is never held twice.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    observer: &'a dyn TaskObserver,
    core: Core,
    /// The links that this thread has used under `wiring`; `None` if the assignment was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: u64,
    /// The workers that the current task has sent to.
    fed: Vec<SocketAddr>,
    unflushed: Unflushed,
    polled: Instant,
    /// When its last task ended.
    idle_since: Instant,
    spin_policy: SpinPolicy,
}

pub fn run(shared: &Arc<Shared>, index: usize, owns_cpu: bool, observer: &dyn TaskObserver) -> ! {
    let mut thread = Thread {
        shared,
        index,
        observer,
        core: Core::default(),
        links: FxHashMap::default(),
        wiring: 0,
        fed: Vec::new(),
        unflushed: Unflushed::default(),
        polled: Instant::now(),
        idle_since: Instant::now(),
        spin_policy: SpinPolicy::new(),
    };
    let mut state = shared.lock();
    loop {
        thread.take_task(state);
        let (ended, elapsed) = thread.execute();
        let slack = thread.core.slack(elapsed);
        state = shared.lock_with(thread.look_for_mail(ended));
        let due = ended + coalesce::wait_allowed(slack, thread.core.is_tight());
        state.coalescer.on_ended(index, due, thread.fed.drain(..));
        if owns_cpu {
            thread.spin_policy.on_task_ended(slack);
            if thread.core.is_tight() {
                state.tight_task_ended = Some(ended);
            }
        }
        state.engine.finish(&mut thread.core, elapsed);
    }
}

impl<'a> Thread<'a> {
    /// Waits until the core has a task.
    fn take_task(&mut self, mut state: MutexGuard<'a, State>) {
        let (mut is_awake, mut has_left_task) = (true, false);
        loop {
            let State { engine, is_spinning, .. } = &mut *state;
            let idle = if has_left_task { &[][..] } else { is_spinning };
            let started =
                engine.start_near(&mut self.core, Some(Affinity { core: self.index, idle }));
            has_left_task = !started && engine.ready() > 0;
            self.shared.dispatch(&mut state, &mut self.unflushed);
            let now = Instant::now();
            if started {
                let ends = self.core.forecast().map(|length| now + length);
                state.coalescer.on_started(self.index, ends, self.core.destinations());
            }
            state.release_halos(now, &mut self.unflushed);
            if started {
                self.shared.unlock_and_wake(state);
                return self.unflushed.flush();
            }
            if is_awake || has_left_task || !self.unflushed.is_empty() {
                state.spinning += 1;
                state.is_spinning[self.index] = true;
                self.spin_policy.begin(now, state.tight_task_ended);
                drop(state);
                let mail;
                if has_left_task {
                    has_left_task = self.give_head_start(now);
                }
                (is_awake, mail) = if has_left_task { (true, None) } else { self.spin(now) };
                state = self.shared.lock_with(mail);
                state.spinning -= 1;
                state.is_spinning[self.index] = false;
            } else if state.listening {
                self.shared.sleep(&mut state);
                is_awake = true;
            } else {
                state.listening = true;
                drop(state);
                state = self.shared.lock_with(self.shared.collect(true));
                (state.listening, is_awake) = (false, true);
            }
        }
    }

    /// Lets other cores take the ready tasks. Returns whether one is left, which it then claims.
    fn give_head_start(&mut self, since: Instant) -> bool {
        self.unflushed.flush();
        while since.elapsed() < HEAD_START {
            std::hint::spin_loop();
        }
        self.shared.claim_task()
    }

    /// Watches the engine and the network for a while. Returns whether that found anything.
    fn spin(&mut self, mut now: Instant) -> (bool, Option<MutexGuard<'a, Mail>>) {
        self.unflushed.flush();
        while !self.shared.claim_task() {
            if !self.spin_policy.goes_on(now) {
                return (false, None);
            }
            if let Some(mail) = self.shared.collect(false) {
                return (true, Some(mail));
            }
            now = Instant::now();
            self.polled = now;
        }
        (true, None)
    }

    fn look_for_mail(&mut self, now: Instant) -> Option<MutexGuard<'a, Mail>> {
        if now - self.polled
            < POLL_INTERVAL_MAX.min(POLL_INTERVAL * (1 + self.shared.ready() as u32))
        {
            return None;
        }
        self.polled = now;
        self.shared.collect(false)
    }

    /// Runs the task and queues its halos. Returns when it ended, and how long it took.
    fn execute(&mut self) -> (Instant, Duration) {
        let assignment = self.core.assignment();
        if self.wiring != self.core.wiring() {
            self.wiring = self.core.wiring();
            self.links.clear();
        }
        if let (Some(assignment), Some((kernel, partition, iteration))) =
            (assignment, self.core.place())
        {
            self.observer.begin(self.index, assignment.job, kernel, partition, iteration);
        }
        let began = Instant::now();
        self.core.execute(|address, header, payload| {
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
        self.observer.end(self.index);
        self.core.set_waited(began - std::mem::replace(&mut self.idle_since, ended));
        (ended, ended - began)
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.poll_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
