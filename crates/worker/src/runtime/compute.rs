//! The loop of one core: run a task, tend the network, take the next task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::TaskObserver;
use super::links::Unflushed;
use super::shared::{Shared, State};
use crate::Core;

/// An idle core stays awake this long, which is about what waking it again would cost.
const SPIN: Duration = Duration::from_micros(60);
/// Between short tasks, a busy core looks at the network no more often than this.
const POLL_INTERVAL: Duration = Duration::from_micros(25);

/// A core with more than this queued on a link waits, so a moving partition is never held twice.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    observer: Option<&'a dyn TaskObserver>,
    core: Core,
    /// The links that this thread has used under `wiring`; `None` if the seat was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: u64,
    /// The workers that the current task has sent to.
    fed: Vec<SocketAddr>,
    unflushed: Unflushed,
    polled: Instant,
}

pub fn run(shared: &Arc<Shared>, index: usize, observer: Option<&dyn TaskObserver>) -> ! {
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
    };
    let mut state = shared.lock();
    loop {
        thread.take_task(state);
        let (ended, elapsed) = thread.execute();
        let slack = thread.core.slack(elapsed);
        state = shared.lock();
        state.coalescer.on_ended(index, ended, slack, thread.fed.drain(..));
        state.engine.finish(&mut thread.core, elapsed);
    }
}

impl<'a> Thread<'a> {
    /// Waits until the core has a task.
    fn take_task(&mut self, mut state: MutexGuard<'a, State>) {
        let mut has_spun = false;
        loop {
            let started = state.engine.start(&mut self.core);
            self.shared.dispatch(&mut state, &mut self.unflushed);
            let now = Instant::now();
            if started {
                let ends = self.core.forecast().map(|duration| now + duration);
                state.coalescer.on_started(self.index, ends, self.core.destinations());
            }
            state.release_halos(now, &mut self.unflushed);
            if started {
                self.shared.unlock_and_wake(state);
                return self.unflushed.flush();
            }
            if !has_spun || !self.unflushed.is_empty() {
                state.spinning += 1;
                MutexGuard::unlocked(&mut state, || has_spun = !self.spin());
                state.spinning -= 1;
            } else if state.listening {
                self.shared.sleep(&mut state);
            } else {
                state.listening = true;
                MutexGuard::unlocked(&mut state, || self.shared.listen(&mut self.unflushed));
                state.listening = false;
            }
        }
    }

    /// Watches the engine and the network for a moment. Returns whether a task became ready.
    fn spin(&mut self) -> bool {
        let began = Instant::now();
        loop {
            self.unflushed.flush();
            if self.shared.has_ready_task() {
                return true;
            }
            self.polled = Instant::now();
            if self.polled - began > SPIN {
                return false;
            }
            self.shared.poll(&mut self.unflushed);
        }
    }

    /// Runs the task and queues its halos. Returns when it ended, and how long it took.
    fn execute(&mut self) -> (Instant, Duration) {
        let seat = self.core.seat();
        if self.wiring != self.core.wiring() {
            self.wiring = self.core.wiring();
            self.links.clear();
        }
        if let (Some(observer), Some(seat), Some((kernel, partition, iteration))) =
            (self.observer, seat, self.core.place())
        {
            observer.begin(self.index, seat.job, kernel, partition, iteration);
        }
        let began = Instant::now();
        self.core.execute(|address, header, payload| {
            if let Some(link) =
                self.links.entry(address).or_insert_with(|| self.shared.link(seat, address))
            {
                wait_for_room(self.shared, link);
                link.push(&[header, payload]);
                if !self.fed.contains(&address) {
                    self.fed.push(address);
                }
            }
        });
        let ended = Instant::now();
        if let Some(observer) = self.observer {
            observer.end(self.index);
        }
        if ended - self.polled >= POLL_INTERVAL {
            self.polled = ended;
            self.shared.poll(&mut self.unflushed);
        }
        (ended, ended - began)
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.tend_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
