//! Nodes' sessions: takes what they say, notices when they fall silent, and tends their stores.

use stencil_protocol::client::Outcome;
use stencil_protocol::node::{self, FromNode, ToNode, WorkerEnd};
use stencil_protocol::{ConfirmationId, JobId, MachineName, WorkerName};

use super::registry::Node;
use crate::leader::{JobCoordinator, Leader};
use crate::state::{JobOp, Op};
use crate::{ConnId, State};

impl Leader {
    pub fn on_node(&mut self, state: &State, conn: ConnId, message: FromNode) {
        self.unsettled = true;
        if let FromNode::Hello(hello) = message {
            return self.greet_node(state, conn, *hello);
        }
        let Some(machine) = self.registry.machine_on(conn).cloned() else {
            return self.out.close(conn);
        };
        let now = self.now_ms();
        self.inventory.on_message(&machine, &message, now);
        self.health.on_heard(&machine, None, now);
        let Some(node) = self.registry.nodes.get_mut(&machine) else { return };
        node.heard_ms = now;
        match message {
            FromNode::Workers(workers) => {
                (node.workers, self.registry.changed_ms) = (workers, now);
                self.drop_ended_workers(state, &machine);
            }
            FromNode::WorkerEnded(end) => {
                node.workers.retain(|worker| worker.incarnation != end.process.incarnation);
                self.on_worker_ended(state, &machine, end);
            }
            FromNode::NotStored(pack, why) => {
                let reason = format!("{machine} could not store its copy: {why}");
                self.coordinate(state, pack.job, |job, scene| {
                    job.checkpoints.give_up(scene, pack.checkpoint, None, &reason);
                });
            }
            // A page has been stored or read, which its job acts on without waiting for a tick.
            FromNode::StoreRequestDone(id, _) if id.folder.is_empty() => {
                _ = self.dirty.insert(id.job)
            }
            FromNode::StoreRequestDone(id, outcome) => {
                self.exports.on_done(&machine, &id, &outcome)
            }
            FromNode::Page(pack, page) => {
                self.coordinate(state, pack.job, |job, scene| {
                    let session = job.driver.as_mut()?;
                    session.reading.take_if(|it| it.on_page(scene.job, scene.out, pack, &page))
                });
            }
            FromNode::DriverEnded(id, end) => {
                node.drivers.remove(&id);
                self.coordinate(state, id, |job, scene| job.on_driver_ended(scene, &machine, end));
            }
            FromNode::Printed(by, text) => self.on_printed(state, machine, by, text),
            FromNode::Present(call) => self.on_confirmation_answer(state, call),
            FromNode::Hello(_)
            | FromNode::Heartbeat
            | FromNode::Stored(..)
            | FromNode::Lost(_)
            | FromNode::Verified { .. } => {}
        }
    }

    fn greet_node(&mut self, state: &State, conn: ConnId, mut hello: node::Hello) {
        let (machine, now) = (hello.machine.clone(), self.now_ms());
        if self.registry.machine_on(conn).is_some() {
            return self.hang_up(state, conn);
        }
        if let Some(other) = self.registry.nodes.get(&machine)
            && let Some(earlier) = other.conn
        {
            // A folder is locked by its node, so a successor in the same one is no impostor.
            let succeeds = other.incarnation == hello.incarnation
                || (other.store.ip() == hello.store.ip() && other.data_dir == hello.data_dir);
            if !succeeds && now - other.heard_ms < self.timeouts.suspicion_ms() {
                let why = format!(
                    "the node at {} is called `{machine}` already; give each machine its own name",
                    other.store
                );
                self.out.tell_node(conn, ToNode::Rejected(why));
                return self.out.close(conn);
            }
            self.hang_up(state, earlier);
        }
        self.out.tell_node(conn, ToNode::Welcome(self.out.term, self.timeouts));
        // Those that are stopped must not count as running, in case their jobs come back here.
        for id in hello.drivers.extract_if(.., |&mut id| !may_host(state, id, &machine)) {
            self.out.tell_node(conn, ToNode::StopDriver(id));
        }
        self.inventory.connect(&hello);
        self.inventory.set_drained(&machine, state.is_drained(&machine));
        self.health.on_connected(&machine, now);
        self.registry.add_node(conn, hello, now);
        self.drop_ended_workers(state, &machine);
    }

    /// A job may be held back for its checkpoint, so the last answer does not wait for a tick.
    fn on_confirmation_answer(&mut self, state: &State, call: ConfirmationId) {
        let is_last = |job: &mut JobCoordinator| job.checkpoints.count_answer(call);
        if let Some(id) = self.jobs.iter_mut().find_map(|(&id, job)| is_last(job).then_some(id)) {
            self.coordinate(state, id, JobCoordinator::review_checkpoints);
        }
    }

    /// Ends the sessions of a machine whose heartbeats have stopped. If it wakes, it starts afresh.
    pub fn drop_silent_machines(&mut self, state: &State) {
        let now = self.now_ms();
        let is_silent = |node: &Node| now - node.heard_ms >= self.timeouts.failure_ms();
        let silent = self.registry.nodes.iter().filter(|(_, node)| is_silent(node));
        let conns =
            silent.flat_map(|(name, n)| n.conn.into_iter().chain(self.registry.sessions_on(name)));
        conns.collect::<Vec<_>>().into_iter().for_each(|conn| self.hang_up(state, conn));
    }

    /// Has packs rebuilt and deleted.
    pub fn reconcile_stores(&mut self, state: &State) {
        let orders = self.inventory.reconcile(self.now_ms(), |id| state.owner(id));
        self.registry.tell_nodes(&mut self.out, orders);
        let mut repaired = self.inventory.take_repaired();
        repaired.sort();
        for copies in repaired.chunk_by(|a, b| a.0.job == b.0.job) {
            self.out.propose(Op::Job(copies[0].0.job, JobOp::Repaired(copies.to_vec())));
        }
    }

    /// Ends the sessions of ranks that their node no longer lists.
    fn drop_ended_workers(&mut self, state: &State, machine: &MachineName) {
        self.allocator.mark_dirty();
        for (_, rank) in state.live.values().flat_map(|job| job.allocation.ranks_on(machine)) {
            let conn = self.registry.session(&rank.info);
            if let Some(conn) = conn.filter(|_| self.registry.has_ended(&rank.info)) {
                self.hang_up(state, conn);
            }
        }
    }

    fn on_worker_ended(&mut self, state: &State, machine: &MachineName, end: WorkerEnd) {
        self.drop_ended_workers(state, machine);
        let name = WorkerName { machine: machine.clone(), index: end.process.index };
        let suspect = end.suspects.first().map(|(job, _)| *job);
        if let Some(id) = suspect.or(state.holder(&name).map(|job| job.id)) {
            self.coordinate(state, id, |job, scene| job.on_worker_ended(scene, name, end));
        }
    }
}

/// The driver of a job that has finished may still be writing its results.
fn may_host(state: &State, id: JobId, machine: &MachineName) -> bool {
    state.job(id).is_some_and(|job| {
        matches!(job.outcome, None | Some(Outcome::Finished))
            && job.submitted.as_ref().is_some_and(|s| s.host.as_ref() == Some(machine))
    })
}
