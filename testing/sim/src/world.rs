//! Simulated time, and the processes that live in it.
//!
//! Everything that happens is a closure on one queue. One that belongs to a process waits while
//! that is paused, and is dropped if it dies.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::Arguments;

use stencil_checker::{Fact, History};
use stencil_model::{Iteration, id_type};
use stencil_protocol::Attempt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::audit::Audit;
use crate::clients::{Driver, Job, Operator};
use crate::cluster::{ControllerProcess, Log, Machine, NodeProcess, WorkerProcess};
use crate::network::{ConnectionId, Incoming, Network};
use crate::{Counts, Dice, Moment, Setup};

/// A time or a duration, in microseconds.
pub type Micros = u64;
/// A millisecond.
pub const MS: Micros = 1000;
/// A second.
pub const SECOND: Micros = 1000 * MS;

/// Far more than any run needs.
const STEPS_MAX: u64 = 50_000_000;

id_type! {
    /// One run of one process.
    Pid(u32)
}
id_type! {
    /// A computer: a controller's, a worker machine, or the one that users sit at.
    Host(u32)
}

pub(crate) type Work = Box<dyn FnOnce(&mut World)>;

/// Work, in order of its time and then of when it was scheduled.
struct Due(Reverse<(Micros, u64)>, Work);

impl Ord for Due {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Due {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Due {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Due {}

/// What a process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Role {
    Controller,
    Node,
    Worker,
    Driver,
    Operator,
}

pub(crate) struct Process {
    pub host: Host,
    pub role: Role,
    /// While it is paused, what it will do when it wakes.
    pub held: Option<Vec<Work>>,
    /// When its latest pause began.
    pub paused_at: Micros,
}

/// A whole cluster, its users, and all that has been seen of them.
pub struct World {
    /// The time.
    pub now: Micros,
    /// For every choice.
    pub dice: Dice,
    /// What the latest step did.
    pub moments: Vec<Moment>,
    /// How often each path was reached.
    pub counts: Counts,
    pub(crate) setup: Setup,
    /// What has been seen.
    pub history: History,
    /// What went wrong that no client could see.
    pub(crate) complaints: Vec<String>,
    /// A hash of every message and its time.
    pub(crate) fingerprint: u64,
    /// Whether messages and tasks may be held up, lost or repeated at random.
    pub(crate) is_stormy: bool,
    /// How many times too fast the clocks run by which workers' leases run out.
    pub(crate) lease_clock_rate: u64,
    /// The round trip that workers say they have measured.
    pub reported_round_trip: Micros,
    /// Until then, a request to end a drain begins one instead, and all are committed at that moment.
    pub(crate) forced_drains_at: Micros,
    /// What tasks of this iteration send is lost, in attempts before this one.
    pub(crate) sabotage: Option<(Iteration, Attempt)>,
    /// Frames from the first host to the second vanish, though connections between them work.
    pub(crate) wedged: Vec<(Host, Host)>,
    /// The name of the fault that lasts until everything is healed, if there is one.
    pub(crate) lasting: Option<&'static str>,
    /// How often everything has been healed. Faults that repeat stop when it rises.
    pub(crate) healings: u32,
    /// What is to become of the next task whose partition has run its kernel twice on its worker.
    pub(crate) mishap: Option<crate::faults::Mishap>,
    /// The live ones.
    pub(crate) processes: BTreeMap<Pid, Process>,
    pub(crate) network: Network,
    pub(crate) log: Log,
    pub(crate) controllers: BTreeMap<Pid, ControllerProcess>,
    pub(crate) machines: BTreeMap<Host, Machine>,
    pub(crate) nodes: BTreeMap<Pid, NodeProcess>,
    pub(crate) workers: BTreeMap<Pid, WorkerProcess>,
    pub(crate) jobs: BTreeMap<String, Job>,
    pub(crate) drivers: BTreeMap<Pid, Driver>,
    pub(crate) operators: BTreeMap<Pid, Operator>,
    pub(crate) audit: Audit,
    queue: BinaryHeap<Due>,
    scheduled: u64,
    next_pid: Pid,
}

impl World {
    /// Starts a cluster with no jobs.
    pub fn new(setup: Setup) -> Self {
        let mut world = Self {
            now: 0,
            dice: Dice::new(!setup.seed),
            moments: Vec::new(),
            counts: Counts::default(),
            setup,
            history: History::default(),
            complaints: Vec::new(),
            fingerprint: 0,
            is_stormy: false,
            lease_clock_rate: 1,
            reported_round_trip: 0,
            forced_drains_at: 0,
            sabotage: None,
            wedged: Vec::new(),
            lasting: None,
            healings: 0,
            mishap: None,
            processes: BTreeMap::new(),
            network: Network::default(),
            log: Log::default(),
            controllers: BTreeMap::new(),
            machines: BTreeMap::new(),
            nodes: BTreeMap::new(),
            workers: BTreeMap::new(),
            jobs: BTreeMap::new(),
            drivers: BTreeMap::new(),
            operators: BTreeMap::new(),
            audit: Audit::new(),
            queue: BinaryHeap::new(),
            scheduled: 0,
            next_pid: Pid(1),
        };
        world.watch_connections();
        world.start_controllers();
        (0..world.setup.machines).for_each(|_| _ = world.add_machine());
        world
    }

    /// Does the next thing that is due.
    pub fn step(&mut self) {
        self.moments.clear();
        let Due(Reverse((at, _)), work) = self.queue.pop().expect("timers never stop");
        self.now = at;
        work(self);
    }

    /// Runs for this long.
    pub fn run_for(&mut self, duration: Micros) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `is_done`, or for `timeout`. Says whether it is done.
    pub fn run_until(
        &mut self,
        timeout: Micros,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.now + timeout;
        while self.now < deadline {
            self.step();
            if is_done(self) {
                return true;
            }
        }
        false
    }

    /// Does something after a delay.
    pub fn after(&mut self, delay: Micros, work: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        assert!(self.scheduled < STEPS_MAX, "the run does not end: something keeps itself busy");
        self.queue.push(Due(Reverse((self.now + delay, self.scheduled)), Box::new(work)));
    }

    /// Has a process do something after a delay.
    pub(crate) fn later(
        &mut self,
        pid: Pid,
        delay: Micros,
        work: impl FnOnce(&mut Self) + 'static,
    ) {
        self.after(delay, move |world| world.run_on(pid, work));
    }

    /// Has a process do something now, or when it wakes.
    pub(crate) fn run_on(&mut self, pid: Pid, work: impl FnOnce(&mut Self) + 'static) {
        match self.processes.get_mut(&pid) {
            Some(Process { held: Some(held), .. }) => held.push(Box::new(work)),
            Some(_) => work(self),
            None => {}
        }
    }

    /// Has a process do something again and again, for as long as it lives.
    pub(crate) fn every(&mut self, pid: Pid, period: Micros, work: fn(&mut Self, Pid)) {
        let delay = self.dice.within(period * 9 / 10..=period);
        self.later(pid, delay, move |world| {
            work(world, pid);
            world.every(pid, period, work);
        });
    }

    pub(crate) fn spawn(&mut self, host: Host, role: Role) -> Pid {
        let pid = self.next_pid;
        self.next_pid = pid.next();
        self.processes.insert(pid, Process { host, role, held: None, paused_at: 0 });
        self.trace(pid, format_args!("starts"));
        pid
    }

    /// The live processes of one kind.
    pub fn pids(&self, role: Role) -> Vec<Pid> {
        self.processes.iter().filter(|(_, p)| p.role == role).map(|(&pid, _)| pid).collect()
    }

    /// Where a live process runs.
    pub fn host_of(&self, pid: Pid) -> Host {
        self.processes[&pid].host
    }

    /// Whether a process is alive and not paused.
    pub fn is_running(&self, pid: Pid) -> bool {
        self.processes.get(&pid).is_some_and(|process| process.held.is_none())
    }

    /// Gives a running process what came over one of its connections.
    pub(crate) fn receive(&mut self, pid: Pid, connection: ConnectionId, incoming: Incoming) {
        match self.processes[&pid].role {
            Role::Controller => self.controller_receives(pid, connection, incoming),
            Role::Node => self.node_receives(pid, connection, incoming),
            Role::Worker => self.worker_receives(pid, connection, incoming),
            Role::Driver => self.driver_receives(pid, connection, incoming),
            Role::Operator => self.operator_receives(pid, connection, incoming),
        }
    }

    /// Notes that a path was reached.
    pub(crate) fn count(&mut self, path: &'static str) {
        *self.counts.entry(path).or_default() += 1;
    }

    pub(crate) fn record(&mut self, fact: Fact) {
        self.history.record(self.now, fact);
    }

    pub(crate) fn complain(&mut self, what: String) {
        self.trace(Pid(0), format_args!("WRONG: {what}"));
        self.complaints.push(what);
    }

    pub(crate) fn mix_into_fingerprint(&mut self, bytes: &[u8]) {
        self.fingerprint = xxh3_64_with_seed(bytes, self.fingerprint ^ self.now);
    }

    /// Prints a line, if the run is traced. `Pid(0)` is the simulator itself.
    pub(crate) fn trace(&self, pid: Pid, what: Arguments<'_>) {
        const WIDTH_MAX: usize = 400;
        if self.setup.trace {
            let line: String = what.to_string().chars().take(WIDTH_MAX).collect();
            println!("{:>11.6} {:<18} {line}", self.now as f64 / SECOND as f64, self.name_of(pid));
        }
    }

    pub(crate) fn name_of(&self, pid: Pid) -> String {
        let name = |process: &Process| format!("{:?}#{pid}@h{}", process.role, process.host);
        self.processes.get(&pid).map_or("-".into(), name)
    }
}
