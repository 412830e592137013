//! The nodes and workers that this leader has heard from.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::client::Resources;
use stencil_protocol::node::{FromNode, Hello, ToNode};
use stencil_protocol::worker::{self, ToWorker, WorkerInfo};
use stencil_protocol::{Assignment, Incarnation, JobId, MachineName, Timeouts, WorkerName};

use crate::leader::Output;
use crate::state::Job;
use crate::{ConnId, State};

/// An order, and the machine that it is for.
pub type NodeOrder = (MachineName, ToNode);

/// How long queued jobs wait for a restarted worker, so that they start on all that they would have.
const RETURN_MS: u64 = 10_000;
/// A worker has this long to send the end of a trace, and its node what the kernels printed last.
const LINGER_MS: u64 = 60;
/// The order to restart is repeated this often, in case it was lost with the node's session.
const REPEAT_MS: u64 = 1000;

/// A worker that has left a job which ran C or Fortran code in it.
///
/// Such code can change anything in its process, and only a new process is known to be clean. The
/// leader orders the restart, so that it never gives a job to a worker that is about to end.
struct Used {
    job: JobId,
    since_ms: u64,
    ordered_ms: Option<u64>,
}

/// A node, as of its latest session.
pub struct Node {
    pub conn: Option<ConnId>,
    /// Kept up to date, but for its packs and drivers, which are left empty.
    pub hello: Hello,
    /// The jobs whose drivers it runs, or was told to.
    pub drivers: BTreeSet<JobId>,
    pub heard_ms: u64,
    /// Whether one of its workers has spoken since its heartbeat became overdue.
    is_vouched_for: bool,
}

impl Node {
    /// A busy machine can keep any one thread from running for seconds (`journal/stalling-stores.md`).
    /// So the node gets twice as long if its workers show that the machine lives.
    fn is_silent(&self, timeouts: Timeouts, now_ms: u64) -> bool {
        now_ms - self.heard_ms >= timeouts.failure_ms() * (1 + u64::from(self.is_vouched_for))
    }
}

#[derive(Default)]
pub struct Registry {
    timeouts: Timeouts,
    nodes: BTreeMap<MachineName, Node>,
    machines: BTreeMap<ConnId, MachineName>,
    workers: BTreeMap<ConnId, WorkerInfo>,
    /// The round trip to each machine, as its latest worker to connect has timed it.
    round_trips_us: BTreeMap<MachineName, u32>,
    /// By incarnation too, so that a worker that wakes late cannot displace its successor.
    sessions: BTreeMap<WorkerName, BTreeMap<Incarnation, ConnId>>,
    /// The kernels compiled into the latest worker to connect.
    builtins: Option<Vec<String>>,
    /// The workers that must be restarted before they are given another job.
    used: BTreeMap<(WorkerName, Incarnation), Used>,
    /// The workers that were told to leave an assignment, and when, until they say that they have.
    /// One whose task goes on ends itself, which would roll back any job that had been given it.
    vacating: BTreeMap<ConnId, (Assignment, u64)>,
    /// When each worker was last told so.
    dismissed_ms: BTreeMap<WorkerName, u64>,
    /// When a worker last came or went.
    changed_ms: u64,
}

impl Registry {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, ..Self::default() }
    }

    pub fn add_node(&mut self, conn: ConnId, hello: Hello, now_ms: u64) {
        let (machine, drivers) = (hello.machine.clone(), hello.drivers.into_iter().collect());
        let hello = Hello { packs: Vec::new(), drivers: Vec::new(), ..hello };
        let node =
            Node { conn: Some(conn), hello, drivers, heard_ms: now_ms, is_vouched_for: false };
        self.machines.insert(conn, machine.clone());
        self.nodes.insert(machine, node);
        self.changed_ms = now_ms;
    }

    /// Notes that a node has spoken, and what it says of its workers and drivers.
    pub fn on_message(&mut self, machine: &MachineName, message: &FromNode, now_ms: u64) {
        let Some(node) = self.nodes.get_mut(machine) else { return };
        (node.heard_ms, node.is_vouched_for) = (now_ms, false);
        match message {
            FromNode::Workers(all) => (node.hello.workers, self.changed_ms) = (all.clone(), now_ms),
            FromNode::WorkerEnded(process, _) => node.hello.workers.retain(|it| it != process),
            FromNode::DriverEnded(job, _) => _ = node.drivers.remove(job),
            FromNode::Leaving => node.hello.is_leaving = true,
            _ => {}
        }
    }

    /// Notes that the worker on this connection has spoken.
    pub fn on_worker_message(&mut self, conn: ConnId, now_ms: u64) {
        let node = self.workers.get(&conn).and_then(|it| self.nodes.get_mut(&it.name.machine));
        if let Some(node) = node.filter(|node| node.conn.is_some()) {
            node.is_vouched_for |= now_ms - node.heard_ms >= self.timeouts.overdue_ms();
        }
    }

    /// The jobs whose drivers a connected node runs, for the caller to update as it gives orders.
    pub fn drivers_on(&mut self, machine: &MachineName) -> Option<(ConnId, &mut BTreeSet<JobId>)> {
        let node = self.nodes.get_mut(machine)?;
        Some((node.conn?, &mut node.drivers))
    }

    pub fn remove_node(&mut self, conn: ConnId) -> Option<MachineName> {
        let machine = self.machines.remove(&conn)?;
        self.nodes.get_mut(&machine)?.conn = None;
        Some(machine)
    }

    pub fn add_worker(&mut self, conn: ConnId, hello: &worker::Hello, now_ms: u64) {
        let worker = hello.worker.clone();
        self.round_trips_us.insert(worker.name.machine.clone(), hello.round_trip_us);
        self.sessions.entry(worker.name.clone()).or_default().insert(worker.incarnation, conn);
        self.workers.insert(conn, worker);
        self.vacating.extend(hello.leaving.map(|assignment| (conn, (assignment, now_ms))));
        (self.builtins, self.changed_ms) = (Some(hello.builtins.clone()), now_ms);
    }

    pub fn remove_worker(&mut self, conn: ConnId, now_ms: u64) -> Option<WorkerInfo> {
        let worker = self.workers.remove(&conn)?;
        self.vacating.remove(&conn);
        let runs = self.sessions.get_mut(&worker.name)?;
        runs.remove(&worker.incarnation);
        if runs.is_empty() {
            self.sessions.remove(&worker.name);
        }
        self.changed_ms = now_ms;
        Some(worker)
    }

    /// What these workers offer together. No links between them exist before a job has halos, so
    /// the median round trip from their machines to the leader stands in for theirs.
    pub fn resources<'a>(&self, workers: impl Iterator<Item = &'a WorkerInfo>) -> Resources {
        let mut resources = Resources { workers: 0, cores: 0, round_trip_us: 0 };
        let mut machines = BTreeSet::new();
        for worker in workers {
            resources.workers += 1;
            resources.cores = resources.cores.saturating_add(worker.cores);
            machines.insert(&worker.name.machine);
        }
        let mut round_trips: Vec<_> =
            machines.into_iter().filter_map(|machine| self.round_trips_us.get(machine)).collect();
        round_trips.sort_unstable();
        if round_trips.len() > 1 {
            resources.round_trip_us = *round_trips[round_trips.len() / 2];
        }
        resources
    }

    pub fn builtins(&self) -> Option<Vec<String>> {
        self.builtins.clone()
    }

    /// Whether no worker has come or gone for this long.
    pub fn is_unchanged_for(&self, duration_ms: u64, now_ms: u64) -> bool {
        now_ms >= self.changed_ms + duration_ms
    }

    pub fn node(&self, machine: &MachineName) -> Option<&Node> {
        self.nodes.get(machine)
    }

    /// Every machine that this leader has heard from.
    pub fn machines(&self) -> impl Iterator<Item = &MachineName> {
        self.nodes.keys()
    }

    pub fn connected_nodes(&self) -> impl Iterator<Item = (&MachineName, &Node)> {
        self.nodes.iter().filter(|(_, node)| node.conn.is_some())
    }

    /// The connected machines whose nodes have been told to stop.
    pub fn leaving(&self) -> impl Iterator<Item = &MachineName> {
        self.connected_nodes().filter(|(_, node)| node.hello.is_leaving).map(|(name, _)| name)
    }

    pub fn machine_on(&self, conn: ConnId) -> Option<&MachineName> {
        self.machines.get(&conn)
    }

    pub fn worker_on(&self, conn: ConnId) -> Option<&WorkerInfo> {
        self.workers.get(&conn)
    }

    pub fn node_conns(&self) -> impl ExactSizeIterator<Item = ConnId> {
        self.machines.keys().copied()
    }

    pub fn worker_conns(&self) -> impl Iterator<Item = ConnId> {
        self.workers.keys().copied()
    }

    pub fn node_conn(&self, machine: &MachineName) -> Option<ConnId> {
        self.nodes.get(machine)?.conn
    }

    /// Sends each order to its machine's node, if that is connected.
    pub fn tell_nodes(&self, out: &mut Output, orders: impl IntoIterator<Item = NodeOrder>) {
        let sendable = orders.into_iter().filter_map(|(to, it)| Some((self.node_conn(&to)?, it)));
        sendable.for_each(|(conn, order)| out.tell_node(conn, order));
    }

    /// The connection of this very run of a worker.
    pub fn session(&self, worker: &WorkerInfo) -> Option<ConnId> {
        self.sessions.get(&worker.name)?.get(&worker.incarnation).copied()
    }

    /// Sends a message to this very run of a worker, if it is connected.
    pub fn tell_worker(&self, out: &mut Output, worker: &WorkerInfo, message: ToWorker) {
        self.session(worker).into_iter().for_each(|conn| out.tell_worker(conn, message.clone()));
    }

    /// The connections of the machines whose heartbeats have stopped, and of their workers.
    pub fn silent_conns(&self, now_ms: u64) -> Vec<ConnId> {
        let silent = self.nodes.iter().filter(|(_, node)| node.is_silent(self.timeouts, now_ms));
        let conns = silent.flat_map(|(machine, node)| {
            let name = |index| WorkerName { machine: machine.clone(), index };
            let runs = self.sessions.range(name(0)..=name(u32::MAX));
            node.conn.into_iter().chain(runs.flat_map(|(_, runs)| runs.values().copied()))
        });
        conns.collect()
    }

    /// How long a machine has not been heard, by this leader.
    pub fn quiet_ms(&self, machine: &MachineName, now_ms: u64) -> u64 {
        now_ms - self.nodes.get(machine).map_or(0, |node| node.heard_ms)
    }

    pub fn is_silent(&self, machine: &MachineName, now_ms: u64) -> bool {
        let is_silent = |node: &Node| node.is_silent(self.timeouts, now_ms);
        self.nodes.get(machine).map_or(now_ms >= self.timeouts.failure_ms(), is_silent)
    }

    /// Whether a worker that its node once listed is listed no longer.
    pub fn has_ended(&self, worker: &WorkerInfo) -> bool {
        let lists_it =
            |node: &Node| node.hello.workers.iter().any(|w| w.incarnation == worker.incarnation);
        self.nodes.get(&worker.name.machine).is_some_and(|node| !lists_it(node))
    }

    /// The worker of this name, if it is connected and so is a node that vouches for it, and it is
    /// not about to be restarted.
    pub fn usable(&self, name: &WorkerName) -> Option<&WorkerInfo> {
        let is_used = |it: &WorkerInfo| self.used.contains_key(&(name.clone(), it.incarnation));
        self.listed(name).filter(|worker| self.used.is_empty() || !is_used(worker))
    }

    fn listed(&self, name: &WorkerName) -> Option<&WorkerInfo> {
        let node = self.nodes.get(&name.machine).filter(|node| node.conn.is_some())?;
        let process = node.hello.workers.iter().find(|process| process.index == name.index)?;
        self.workers.get(self.sessions.get(name)?.get(&process.incarnation)?)
    }

    /// One of a machine's usable workers.
    pub fn usable_on(&self, machine: &MachineName) -> Option<&WorkerInfo> {
        let name = |index| WorkerName { machine: machine.clone(), index };
        self.nodes
            .get(machine)?
            .hello
            .workers
            .iter()
            .find_map(|worker| self.usable(&name(worker.index)))
    }

    /// The connected machines that run workers.
    pub fn worker_machines(&self) -> impl Iterator<Item = &MachineName> {
        self.connected_nodes()
            .filter(|(_, node)| !node.hello.workers.is_empty())
            .map(|(name, _)| name)
    }

    /// How many more machines may be quarantined for their own faults. If more than a third have
    /// faults, the machines are not the cause. One that is gone does not count, since it may never
    /// pass its probation.
    pub fn quarantine_room(&self, state: &State) -> usize {
        self.room_beside(|name| state.is_quarantined(name))
    }

    /// The same, if only these machines take up places.
    pub fn room_beside(&self, counts: impl Fn(&MachineName) -> bool) -> usize {
        let quarantined = self.connected_nodes().filter(|(name, _)| counts(name));
        (self.nodes.len() / 3).max(1).saturating_sub(quarantined.count())
    }

    /// In order of name, so that one machine's workers get neighbouring partitions.
    pub fn all_usable(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.sessions.keys().filter_map(|name| self.usable(name))
    }

    /// The usable workers that a job could ever be given, which are those that are not drained.
    pub fn undrained(&self, state: &State) -> Vec<WorkerInfo> {
        self.all_usable().filter(|it| !state.is_drained(&it.name.machine)).cloned().collect()
    }

    /// The workers that could take the place of one of a job's ranks: its spares, and then idle ones.
    pub fn replacements<'a>(
        &'a self,
        job: &'a Job,
        state: &'a State,
    ) -> impl Iterator<Item = &'a WorkerInfo> {
        job.allocation.spares().filter_map(|name| self.usable(name)).chain(self.idle(state))
    }

    /// The usable workers that may be given work, and that no job holds.
    pub fn idle<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a WorkerInfo> {
        let is_free =
            |it: &&WorkerInfo| state.holder(&it.name).is_none() && self.takes_work(state, it);
        let has_left =
            |it: &&WorkerInfo| self.session(it).is_some_and(|c| !self.vacating.contains_key(&c));
        self.all_usable().filter(is_free).filter(has_left)
    }

    /// Whether its machine is not excluded, nor about to be.
    pub fn takes_work(&self, state: &State, worker: &WorkerInfo) -> bool {
        !state.excluded.contains_key(&worker.name.machine) && !self.is_leaving(&worker.name.machine)
    }

    pub fn is_leaving(&self, machine: &MachineName) -> bool {
        self.node(machine).is_some_and(|node| node.conn.is_some() && node.hello.is_leaving)
    }

    /// The workers that have left a job, and must be restarted before they are idle.
    pub fn restarting(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.used
            .keys()
            .filter_map(|(name, run)| self.listed(name).filter(|it| it.incarnation == *run))
    }

    /// How long ago a job last let this worker go.
    pub fn rested_ms(&self, worker: &WorkerInfo, now_ms: u64) -> u64 {
        self.dismissed_ms.get(&worker.name).map_or(u64::MAX, |then_ms| now_ms - then_ms)
    }

    /// Tells a worker to leave an assignment. It is not idle until it [has](Self::on_left). One that
    /// is not connected says where it stands in its next hello.
    pub fn dismiss(
        &mut self,
        worker: &WorkerInfo,
        from: Assignment,
        now_ms: u64,
        out: &mut Output,
    ) {
        if let Some(conn) = self.session(worker) {
            self.vacating.insert(conn, (from, now_ms));
            self.dismissed_ms.insert(worker.name.clone(), now_ms);
            out.tell_worker(conn, ToWorker::Leave(from));
        }
    }

    pub fn on_left(&mut self, conn: ConnId, assignment: Assignment) {
        if self.vacating.get(&conn).is_some_and(|&(awaited, _)| awaited == assignment) {
            self.vacating.remove(&conn);
        }
    }

    /// Notes that `worker` has left a job with native code, unless a rollback has taken it back at
    /// once. A worker that is not connected says so itself, in its next hello.
    pub fn mark_used(&mut self, state: &State, worker: &WorkerInfo, job: JobId, now_ms: u64) {
        let is_rank = state.live.get(&job).is_some_and(|job| job.allocation.rank(worker).is_some());
        if !is_rank && self.session(worker).is_some() {
            let used = Used { job, since_ms: now_ms, ordered_ms: None };
            self.used.entry((worker.name.clone(), worker.incarnation)).or_insert(used);
        }
    }

    /// Whether the successor of a used worker should connect at any moment, or a worker should say
    /// that it has left its job.
    pub fn expects_fresh_worker(&self, now_ms: u64) -> bool {
        let is_recent = |&(_, since_ms): &(_, u64)| now_ms < since_ms + self.timeouts.failure_ms();
        self.used.values().any(|used| now_ms < used.since_ms + RETURN_MS)
            || self.vacating.values().any(is_recent)
    }

    /// Orders the restart of used workers. Returns whether any worker has become usable.
    pub fn restart_used_workers(&mut self, state: &State, now_ms: u64, out: &mut Output) -> bool {
        let (mut all, mut has_freed) = (std::mem::take(&mut self.used), false);
        all.retain(|(name, incarnation), used| {
            let job = state.live.get(&used.job);
            let Some(worker) = self.listed(name) else {
                return now_ms < used.since_ms + RETURN_MS
                    || self.sessions.get(name).is_some_and(|runs| runs.contains_key(incarnation));
            };
            let is_rank = job.is_some_and(|job| job.allocation.rank(worker).is_some());
            if worker.incarnation != *incarnation || is_rank {
                has_freed = true;
                return false;
            }
            // A worker that a patch took out may still be writing its part of a checkpoint.
            if job.is_none_or(|job| job.checkpoints.pending.is_none())
                && now_ms >= used.since_ms + LINGER_MS
                && used.ordered_ms.is_none_or(|then_ms| now_ms >= then_ms + REPEAT_MS)
            {
                used.ordered_ms = Some(now_ms);
                self.tell_nodes(out, [(name.machine.clone(), ToNode::RestartWorker(*incarnation))]);
            }
            true
        });
        self.used = all;
        has_freed
    }
}
