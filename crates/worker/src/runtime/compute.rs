//! The loop of one core: take a task from the board, run it, give it back, and poll the network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stencil_net::Link;
use stencil_protocol::Assignment;

use super::TaskObserver;
use super::coalesce;
use super::links::Unflushed;
use super::shared::Shared;
use super::spin_policy::SpinPolicy;
use crate::Core;
use crate::engine::{Network, Reach, lock};

/// An idle core with short tasks looks for one to borrow this often. Its own next task is usually nearer than
/// that, and a borrowed one costs both cores microseconds of cache misses.
const BORROW_INTERVAL: Duration = Duration::from_micros(4);
/// A look costs every other core a cache miss, so looks that find nothing become as rare as this.
const BORROW_INTERVAL_MAX: Duration = Duration::from_micros(32);

/// Short tasks run at home. So for this long after one, a core keeps its long tasks too. Where all
/// are long, they change cores freely, and so leave a CPU that another program uses.
const HOMEBOUND: Duration = Duration::from_millis(20);

/// A task is left for its own core while that is idle and awake. Another core takes it after this
/// long plus the cost of a change of cores, since the first may have lost its CPU.
const HEAD_START: Duration = Duration::from_micros(20);

/// A core that has tasks waiting polls the network this often, since a poll is a system call.
const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// A core waits while more than this is queued on a link, so that the queue never holds a whole
/// second copy of a large partition that is moving.
const BACKLOG_BYTES_MAX: usize = 32 << 20;

struct Thread<'a> {
    shared: &'a Arc<Shared>,
    index: usize,
    observer: &'a dyn TaskObserver,
    /// The links that this thread has used under `wiring`; `None` if the assignment was gone by then.
    links: FxHashMap<SocketAddr, Option<Arc<Link>>>,
    wiring: Option<(u64, usize)>,
    /// The links that its last task has sent on, and when their frames must leave.
    fed: Vec<(SocketAddr, Arc<Link>)>,
    due: Instant,
    /// Whether links may be held back until its task ends.
    is_awaited: bool,
    unflushed: Unflushed,
    /// When its last task ended.
    idle_since: Instant,
    polled: Instant,
    spin_policy: SpinPolicy,
    borrow_interval: Duration,
    homebound_until: Instant,
}

pub fn run(shared: &Arc<Shared>, index: usize, owns_cpu: bool, observer: &dyn TaskObserver) -> ! {
    let now = Instant::now();
    let mut thread = Thread {
        shared,
        index,
        observer,
        links: FxHashMap::default(),
        wiring: None,
        fed: Vec::new(),
        due: now,
        is_awaited: false,
        unflushed: Unflushed::default(),
        idle_since: now,
        polled: now,
        spin_policy: SpinPolicy::new(),
        borrow_interval: BORROW_INTERVAL,
        homebound_until: now,
    };
    shared.threads[index].get_or_init(std::thread::current);
    let mut core = Core::new(index);
    core.network = Some(Box::new(shared.clone()));
    loop {
        if !thread.start(&mut core, Reach::Usual) {
            thread.coalesce(None);
            thread.wait_for_task(&mut core);
        }
        shared.board.signals.set_spinning(index, false);
        thread.coalesce(Some(&core));
        thread.pass_on();
        let elapsed = thread.execute(&mut core);
        let (ended, slack) = (thread.idle_since, core.slack(elapsed));
        if !core.runs_long_tasks() {
            thread.homebound_until = ended + HOMEBOUND;
        }
        // Other cores would otherwise take the partition's next task as soon as it is queued.
        shared.board.signals.set_spinning(index, ended < thread.homebound_until);
        thread.due = ended + coalesce::wait_allowed(slack, core.is_tight());
        if owns_cpu {
            thread.spin_policy.on_task_ended(slack);
            // Waking takes longer than a short task, and with no peers no packet needs the CPU.
            if core.is_tight() || !(core.runs_long_tasks() || shared.has_peers()) {
                shared.on_tight_task_ended(ended);
            }
        }
        thread.finish(&mut core, elapsed);
    }
}

impl Thread<'_> {
    fn start(&mut self, core: &mut Core, reach: Reach) -> bool {
        let has_started = self.shared.board.start(core, reach);
        self.bring_news(core);
        has_started
    }

    fn finish(&mut self, core: &mut Core, elapsed: Duration) {
        let shared = self.shared;
        if !shared.board.finish(core, elapsed) {
            shared.tell_engine(&mut self.unflushed, |it| it.engine.on_abandoned_task_ended(core));
        }
        self.bring_news(core);
        if shared.has_peers() && self.idle_since >= self.polled + POLL_INTERVAL {
            self.polled = self.idle_since;
            shared.receive(&mut self.unflushed);
        }
    }

    fn bring_news(&mut self, core: &mut Core) {
        if std::mem::take(&mut core.has_news) {
            self.shared.tell_engine(&mut self.unflushed, |state| state.engine.on_news());
        }
    }

    /// Sets other cores and workers going on what this one has done.
    fn pass_on(&mut self) {
        self.shared.wake_needed();
        self.unflushed.flush();
    }

    /// Lets go of the halos that should not wait for the `next` task, or for those of other cores.
    /// A short task that has nothing to do with other workers takes no lock for this.
    fn coalesce(&mut self, next: Option<&Core>) {
        let awaited = next.filter(|core| {
            !self.fed.is_empty()
                || core.destinations().next().is_some()
                || (self.shared.has_peers() && core.runs_long_tasks())
        });
        let was_awaited = std::mem::replace(&mut self.is_awaited, awaited.is_some());
        if !was_awaited && !self.is_awaited && self.fed.is_empty() {
            return;
        }
        let board = &self.shared.board;
        let ready = match next.is_some_and(Core::runs_long_tasks) {
            true => board.signals.queued_in_all(),
            false => board.signals.queued(self.index) * board.cores(),
        };
        let (now, mut held) = (Instant::now(), lock(&self.shared.held_links));
        held.on_ended(self.index, self.due, self.fed.drain(..), &mut self.unflushed);
        if let Some(core) = awaited {
            let ends = core.forecast().map(|length| now + length);
            held.coalescer.on_started(self.index, ends, core.destinations());
        }
        held.release(now, ready, &mut self.unflushed);
    }

    /// Watches the board and the network, and sleeps now and then, until the core has a task.
    fn wait_for_task(&mut self, core: &mut Core) {
        self.shared.board.signals.set_spinning(self.index, true);
        self.pass_on();
        while !self.spin(core) {
            self.shared.sleep(self.index, &mut self.unflushed);
            if self.start(core, Reach::Unattended) {
                break;
            }
            self.pass_on();
        }
    }

    /// Returns true once the core has a task, or false once it has been idle for long enough to sleep.
    fn spin(&mut self, core: &mut Core) -> bool {
        let (shared, signals) = (self.shared, &self.shared.board.signals);
        let mut now = Instant::now();
        self.spin_policy.begin(now, shared.tight_task_ended());
        // Another core's queue, which has had work at every look since that time.
        let (mut looked, mut watched) = (now, None::<(usize, Instant)>);
        loop {
            let has_mail = shared.has_peers() && shared.receive(&mut self.unflushed);
            let mut reach = (has_mail || signals.queued(self.index) > 0).then_some(Reach::Usual);
            if now >= self.homebound_until || now >= looked + self.borrow_interval {
                looked = now;
                self.borrow_interval = BORROW_INTERVAL_MAX.min(self.borrow_interval * 9 / 8);
                let others = (self.index..shared.board.cores()).chain(0..self.index);
                let mut queues = watched.into_iter().chain(others.map(|other| (other, now)));
                watched = queues.find(|&(other, _)| signals.queued(other) > 0);
                let patience = HEAD_START + core.core_change_cost();
                reach = reach.max(watched.map(|(_, since)| match now >= since + patience {
                    true => Reach::Any,
                    false => Reach::Unattended,
                }));
            }
            if let Some(reach) = reach {
                if self.start(core, reach) {
                    if reach > Reach::Usual {
                        self.borrow_interval = BORROW_INTERVAL;
                    }
                    return true;
                }
                self.pass_on();
            }
            // It may not sleep while any queue has work, so it stays until that is its to take.
            if !self.spin_policy.goes_on(now, shared.is_resting()) && watched.is_none() {
                return false;
            }
            std::hint::spin_loop();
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
            self.shared.activity.begin(self.index, assignment.job);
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
                if self.fed.iter().all(|(other, _)| *other != address) {
                    self.fed.push((address, link.clone()));
                }
            }
        });
        let ended = Instant::now();
        self.shared.tracer.end(self.index);
        self.observer.end(self.index);
        self.shared.activity.end(self.index);
        core.set_waited(began - std::mem::replace(&mut self.idle_since, ended));
        core.take_resident_time().unwrap_or(ended - began)
    }
}

impl Network for Arc<Shared> {
    fn send(&self, assignment: Assignment, to: SocketAddr, parts: &[&[u8]]) {
        if let Some(link) = self.link(Some(assignment), to) {
            wait_for_room(self, &link);
            link.push(parts);
            link.flush();
        }
    }

    fn poll(&self) {
        let mut unflushed = Unflushed::default();
        if self.receive(&mut unflushed) {
            self.wake_needed();
            unflushed.flush();
        }
    }
}

fn wait_for_room(shared: &Arc<Shared>, link: &Link) {
    while link.backlog() > BACKLOG_BYTES_MAX {
        shared.poll_network();
        std::thread::sleep(Duration::from_micros(200));
    }
}
