//! The loop of one core: run a task, tend the network, take the next task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use stencil_net::Link;

use super::TaskObserver;
use super::coalesce::{self, Coalescer};
use super::links::Unflushed;
use super::mail::Mail;
use super::shared::{Shared, State};
use super::vigil::Vigil;
use crate::Core;

/// Between short tasks, a busy core looks at the network no more often than this.
const POLL_INTERVAL: Duration = Duration::from_micros(10);

/// After a task this brief, one of many cores sends its halos at once. It then holds no other task
/// up while it sends, and halos that come meanwhile share the next packet (`journal/small-tasks.md`).
const BRIEF_TASK_MAX: Duration = Duration::from_micros(50);
/// With fewer, too few halos come meanwhile.
const MANY_CORES: u32 = 6;

/// A core with more than this queued on a link waits, so a moving partition is never held twice.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    cores: u32,
    observer: &'a dyn TaskObserver,
    core: Core,
    /// The links that this thread has used under `wiring`; `None` if the seat was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: u64,
    /// The workers that the current task has sent to.
    fed: Vec<SocketAddr>,
    unflushed: Unflushed,
    polled: Instant,
    vigil: Vigil,
}

pub fn run(
    shared: &Arc<Shared>,
    index: usize,
    cores: u32,
    owns_cpu: bool,
    observer: &dyn TaskObserver,
) -> ! {
    let mut thread = Thread {
        shared,
        index,
        cores,
        observer,
        core: Core::default(),
        links: FxHashMap::default(),
        wiring: 0,
        fed: Vec::new(),
        unflushed: Unflushed::default(),
        polled: Instant::now(),
        vigil: Vigil::new(),
    };
    let mut state = shared.lock();
    loop {
        thread.take_task(state);
        let (ended, elapsed) = thread.execute();
        if thread.is_brief(elapsed) {
            thread.flush_halos();
        }
        let slack = thread.core.slack(elapsed);
        state = shared.lock_with(thread.look_for_mail(ended));
        let patience = coalesce::patience(slack, thread.core.is_tight());
        state.coalescer.on_ended(index, ended, patience, thread.fed.drain(..));
        if owns_cpu {
            thread.vigil.on_task_ended(ended, elapsed, slack);
        }
        state.engine.finish(&mut thread.core, elapsed);
    }
}

impl<'a> Thread<'a> {
    /// Waits until the core has a task.
    fn take_task(&mut self, mut state: MutexGuard<'a, State>) {
        let mut is_awake = true;
        loop {
            let started = state.engine.start(&mut self.core);
            self.shared.dispatch(&mut state, &mut self.unflushed);
            let now = Instant::now();
            if started {
                self.announce(&mut state.coalescer, now);
            }
            state.release_halos(now, &mut self.unflushed);
            if started {
                self.shared.unlock_and_wake(state);
                return self.unflushed.flush();
            }
            if is_awake || !self.unflushed.is_empty() {
                state.spinning += 1;
                drop(state);
                let mail;
                (is_awake, mail) = self.spin(now);
                state = self.shared.lock_with(mail);
                state.spinning -= 1;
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

    /// Says to whom the task will send, unless that will not wait for company.
    fn announce(&self, coalescer: &mut Coalescer, now: Instant) {
        let forecast = self.core.forecast();
        if !forecast.is_some_and(|duration| self.is_brief(duration)) {
            let ends = forecast.map(|duration| now + duration);
            coalescer.on_started(self.index, self.core.tick(), ends, self.core.destinations());
        }
    }

    fn is_brief(&self, task: Duration) -> bool {
        self.cores >= MANY_CORES && task < BRIEF_TASK_MAX
    }

    fn flush_halos(&mut self) {
        for address in self.fed.drain(..) {
            self.links[&address].iter().for_each(|link| link.flush());
        }
    }

    /// Watches the engine and the network for a while. Returns whether that found anything.
    fn spin(&mut self, mut now: Instant) -> (bool, Option<MutexGuard<'a, Mail>>) {
        self.unflushed.flush();
        self.vigil.begin(now);
        while !self.shared.claim_task() {
            if !self.vigil.goes_on(now) {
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
        if now - self.polled < POLL_INTERVAL {
            return None;
        }
        self.polled = now;
        self.shared.collect(false)
    }

    /// Runs the task and queues its halos. Returns when it ended, and how long it took.
    fn execute(&mut self) -> (Instant, Duration) {
        let seat = self.core.seat();
        if self.wiring != self.core.wiring() {
            self.wiring = self.core.wiring();
            self.links.clear();
        }
        if let (Some(seat), Some((kernel, partition, iteration))) = (seat, self.core.place()) {
            self.observer.begin(self.index, seat.job, kernel, partition, iteration);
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
        self.observer.end(self.index);
        (ended, ended - began)
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.tend_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
