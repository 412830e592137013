//! The nodes and workers that this leader has heard from.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use stencil_protocol::client::Resources;
use stencil_protocol::node::{Hello, ToNode, WorkerProcess};
use stencil_protocol::worker::{self, ToWorker, WorkerInfo};
use stencil_protocol::{Incarnation, JobId, MachineName, Timeouts, WorkerName};

use super::used_workers::UsedWorkers;
use crate::leader::Output;
use crate::state::Job;
use crate::{ConnId, State};

/// An order, and the machine that it is for.
type NodeOrder = (MachineName, ToNode);

/// A node, as of its latest session.
pub struct Node {
    pub conn: Option<ConnId>,
    pub incarnation: Incarnation,
    pub store: SocketAddr,
    pub pid: u32,
    pub data_dir: String,
    pub workers: Vec<WorkerProcess>,
    /// The jobs whose drivers it runs, or was told to.
    pub drivers: BTreeSet<JobId>,
    pub heard_ms: u64,
}

#[derive(Default)]
pub struct Registry {
    timeouts: Timeouts,
    pub nodes: BTreeMap<MachineName, Node>,
    machines: BTreeMap<ConnId, MachineName>,
    workers: BTreeMap<ConnId, WorkerInfo>,
    /// The round trip to each machine, as its latest worker to connect has timed it.
    round_trips_us: BTreeMap<MachineName, u32>,
    /// By incarnation too, so that a worker that wakes late cannot displace its successor.
    sessions: BTreeMap<WorkerName, BTreeMap<Incarnation, ConnId>>,
    /// The kernels compiled into the latest worker to connect.
    pub builtins: Option<Vec<String>>,
    /// The workers that must be restarted before they are given another job.
    pub used: UsedWorkers,
    /// When a worker last came or went.
    pub changed_ms: u64,
}

impl Registry {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, ..Self::default() }
    }

    pub fn add_node(&mut self, conn: ConnId, hello: Hello, now_ms: u64) {
        let Hello { machine, incarnation, store, pid, data_dir, workers, drivers, .. } = hello;
        let (drivers, heard_ms) = (drivers.into_iter().collect(), now_ms);
        self.machines.insert(conn, machine.clone());
        let conn = Some(conn);
        let node = Node { conn, incarnation, store, pid, data_dir, workers, drivers, heard_ms };
        self.nodes.insert(machine, node);
        self.changed_ms = now_ms;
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
        self.changed_ms = now_ms;
    }

    pub fn remove_worker(&mut self, conn: ConnId, now_ms: u64) -> Option<WorkerInfo> {
        let worker = self.workers.remove(&conn)?;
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

    pub fn has_session(&self, name: &WorkerName, incarnation: Incarnation) -> bool {
        self.sessions.get(name).is_some_and(|runs| runs.contains_key(&incarnation))
    }

    pub fn sessions_on(&self, machine: &MachineName) -> Vec<ConnId> {
        let name = |index| WorkerName { machine: machine.clone(), index };
        let runs = self.sessions.range(name(0)..=name(u32::MAX));
        runs.flat_map(|(_, runs)| runs.values().copied()).collect()
    }

    /// How long a machine has not been heard, by this leader.
    pub fn quiet_ms(&self, machine: &MachineName, now_ms: u64) -> u64 {
        now_ms - self.nodes.get(machine).map_or(0, |node| node.heard_ms)
    }

    pub fn is_silent(&self, machine: &MachineName, now_ms: u64) -> bool {
        self.quiet_ms(machine, now_ms) >= self.timeouts.failure_ms()
    }

    /// Whether a worker that its node once listed is listed no longer.
    pub fn has_ended(&self, worker: &WorkerInfo) -> bool {
        let lists_it =
            |node: &Node| node.workers.iter().any(|w| w.incarnation == worker.incarnation);
        self.nodes.get(&worker.name.machine).is_some_and(|node| !lists_it(node))
    }

    /// The worker of this name, if it is connected and so is a node that vouches for it, and it is
    /// not about to be restarted.
    pub fn usable(&self, name: &WorkerName) -> Option<&WorkerInfo> {
        let node = self.nodes.get(&name.machine).filter(|node| node.conn.is_some())?;
        let process = node.workers.iter().find(|process| process.index == name.index)?;
        let worker = self.workers.get(self.sessions.get(name)?.get(&process.incarnation)?)?;
        (!self.used.contains(worker)).then_some(worker)
    }

    /// One of a machine's usable workers.
    pub fn usable_on(&self, machine: &MachineName) -> Option<&WorkerInfo> {
        let name = |index| WorkerName { machine: machine.clone(), index };
        self.nodes.get(machine)?.workers.iter().find_map(|worker| self.usable(&name(worker.index)))
    }

    /// The connected machines that run workers.
    pub fn worker_machines(&self) -> impl Iterator<Item = &MachineName> {
        let has_workers = |node: &Node| node.conn.is_some() && !node.workers.is_empty();
        self.nodes.iter().filter(move |(_, node)| has_workers(node)).map(|(machine, _)| machine)
    }

    /// How many more machines may be quarantined for their own faults. If more than a third have
    /// faults, the machines are not the cause.
    pub fn quarantine_room(&self, state: &State) -> usize {
        let quarantined = state.excluded.keys().filter(|name| !state.is_drained(name));
        (self.nodes.len() / 3).max(1).saturating_sub(quarantined.count())
    }

    /// In order of name, so that one machine's workers get neighbouring partitions.
    pub fn all_usable(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.sessions.keys().filter_map(|name| self.usable(name))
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
        let is_free = |name: &&WorkerName| {
            state.holder(name).is_none() && !state.excluded.contains_key(&name.machine)
        };
        self.sessions.keys().filter(is_free).filter_map(|name| self.usable(name))
    }
}
