//! Nodes' sessions: takes what they say, and has their stores rebuild and delete packs.

use stencil_checkpoint::Owner;
use stencil_protocol::client::Outcome;
use stencil_protocol::node::{self, DriverEnd, FromNode, Printer, ToNode};
use stencil_protocol::{CorrelatedLoss, JobId, MachineName, WorkerName};

use crate::leader::cluster::drains::newly_leaving;
use crate::leader::cluster::registry::Node;
use crate::leader::{Leader, View};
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
        let now = self.now.ms;
        let is_failed_repair = matches!(message, FromNode::NotStored(pack, _) if self.inventory.is_repairing(pack, &machine));
        self.inventory.on_message(&machine, &message, now);
        self.health.on_heard(&machine, None, now);
        self.registry.on_message(&machine, &message, now);
        self.jobs.account_for(state, &machine, &message, self.now);
        let worker = |index| WorkerName { machine: machine.clone(), index };
        match message {
            FromNode::Workers(_) => self.drop_ended_workers(state, &machine),
            FromNode::WorkerEnded(process, end) => {
                self.drop_ended_workers(state, &machine);
                let name = worker(process.index);
                let suspect = end.suspects.first().map(|(id, _)| state.job(*id));
                if let Some(job) = suspect.unwrap_or_else(|| state.holder(&name)) {
                    let (led, turn) = &mut self.turn_for(state, job);
                    led.recovery.on_worker_ended(name, end, turn);
                }
            }
            FromNode::NotStored(pack, why) if let Some(job) = state.job(pack.job) => {
                let reason = format!("{machine} could not store its copy: {why}");
                // Another machine may yet make the copy, unless the fault is with its source.
                let manifest = &job.checkpoints.manifest;
                if !is_failed_repair || self.inventory.unreachable(manifest, None).is_some() {
                    self.give_up_checkpoint(state, job, pack.checkpoint, None, &reason);
                }
            }
            // A page has been stored or read, which its job acts on without waiting for a tick.
            FromNode::StoreRequestDone(id, _) if id.folder.is_empty() => {
                _ = self.jobs.touch(id.job)
            }
            FromNode::StoreRequestDone(id, outcome) => {
                self.exports.on_done(&machine, &id, &outcome)
            }
            FromNode::Page(pack, page) if let Some(job) = state.job(pack.job) => {
                self.jobs.touch(job.id).driver.on_page(job, pack, &page, &mut self.out);
            }
            FromNode::DriverEnded(id, end) => self.on_driver_ended(state, &machine, id, Some(end)),
            FromNode::DriverSucceeded(id) => self.on_driver_ended(state, &machine, id, None),
            FromNode::Printed(number, by, text) => {
                let (job, source) = match by {
                    Printer::Driver(id) => (state.job(id), None),
                    Printer::Worker(index) => (state.holder(&worker(index)), Some(worker(index))),
                };
                if let Some(job) = job {
                    let (led, turn) = &mut self.turn_for(state, job);
                    led.transcript.add(source, text, led.driver.conn(), turn);
                }
                self.out.tell_node(conn, ToNode::PrintsTaken(number));
            }
            // A job may be held back for its checkpoint, so the last answer does not wait for a tick.
            FromNode::Present(call) => {
                if let Some(job) = self.jobs.count_answer(call).and_then(|id| state.job(id)) {
                    self.review_checkpoints(state, job);
                }
            }
            FromNode::Verified { pack, .. }
                if let Some(job) = state.job(pack.job).filter(|job| job.is_running())
                    && self.jobs.get(job.id).is_some_and(|led| led.checkpoints.awaits(pack)) =>
            {
                self.review_checkpoints(state, job);
            }
            _ => {} // The rest concern only the inventory, or a job that is forgotten.
        }
    }

    /// With no `end`, it is the repeated news of a success.
    fn on_driver_ended(
        &mut self,
        state: &State,
        machine: &MachineName,
        id: JobId,
        end: Option<DriverEnd>,
    ) {
        let Some(job) = state.job(id).filter(|it| it.drivers.host.as_ref() == Some(machine)) else {
            return;
        };
        let (led, turn) = &mut self.turn_for(state, job);
        match end {
            Some(end) => led.hosting.on_ended(end, &led.driver, turn),
            None => led.hosting.on_earlier_success(job, turn.out),
        }
    }

    fn greet_node(&mut self, state: &State, conn: ConnId, mut hello: node::Hello) {
        let (machine, now) = (hello.machine.clone(), self.now.ms);
        if self.registry.machine_on(conn).is_some() {
            return self.hang_up(state, conn);
        }
        let overlaps = |it: &Node| it.conn.is_some() && it.hello.marks.overlap(&hello.marks);
        let shares =
            |it: &&MachineName| **it != machine && self.registry.node(it).is_some_and(overlaps);
        if let Some(other) = self.folders.note(&machine, &hello.marks).into_iter().find(shares) {
            let why = format!(
                "the node of `{other}` has the same folder, {}, so their copies would be one; give \
                 each node a --data folder of its own, and not a copy of one that is in use",
                hello.data_dir
            );
            self.out.tell_node(conn, ToNode::Rejected(why));
            return self.out.close(conn);
        }
        if let Some(other) = self.registry.node(&machine)
            && let Some(earlier) = other.conn
        {
            // A folder is locked by its node, so a successor in the same one is no impostor.
            let succeeds = other.hello.incarnation == hello.incarnation
                || (other.hello.store.ip() == hello.store.ip()
                    && other.hello.data_dir == hello.data_dir);
            if !succeeds && now - other.heard_ms < self.now.timeouts.suspicion_ms() {
                let why = format!(
                    "the node at {} is called `{machine}` already; give each machine its own name",
                    other.hello.store
                );
                self.out.tell_node(conn, ToNode::Rejected(why));
                return self.out.close(conn);
            }
            self.hang_up(state, earlier);
        }
        self.out.tell_node(conn, ToNode::Welcome(self.out.term(), self.now.timeouts));
        if self.nodes_told.1 > 0 {
            self.out.tell_node(conn, ToNode::Heartbeat(self.nodes_told.1));
        }
        if !self.members.is_empty() {
            self.out.tell_node(conn, ToNode::Controllers(self.members.clone()));
        }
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

    /// Moves exports along, and has packs rebuilt and deleted.
    pub(in crate::leader) fn reconcile_stores(&mut self, state: &State) {
        // Until the nodes have found a new leader, an export would take every pack for missing.
        if self.now.has_heard_all() {
            let (inventory, out) = (&mut self.inventory, &mut self.out);
            self.exports.poll(state, &self.jobs, inventory, &self.registry, self.now, out);
        }
        // Until then the inventory has not been told which pages of ended jobs to keep, either.
        let is_told = self.now.has_heard_all();
        let orders = self.inventory.reconcile(self.now.ms, |id| match state.owner(id) {
            Owner::Ended if !is_told => Owner::Unknown,
            owner => owner,
        });
        self.registry.tell_nodes(&mut self.out, orders);
        let mut repaired = self.inventory.take_repaired();
        for job in state.live.values().chain(&state.shelf) {
            let is_repaired = repaired.iter().any(|it| it.0.job == job.id);
            // The walk over all packs is in vain unless some loss would spare some machine.
            let spares = |loss: &CorrelatedLoss| {
                self.registry.connected_nodes().any(|(_, node)| !loss.takes(&node.hello.domain))
            };
            if let Some(logged) = job.checkpoints.risks()
                && logged.iter().any(|it| self.inventory.can_avoid(it) || is_repaired && spares(it))
                && let Some(saved) = job.checkpoints.replicated()
                && let Some(risks) = self
                    .inventory
                    .risks_of_saved(&job.checkpoints.manifest, job.history.record.stored_pages())
                && !risks.is_superset(logged)
            {
                // A holder that is only away still has its copies.
                self.out.propose_for_job(job, JobOp::Spread(saved.id, &risks & logged));
            }
        }
        repaired.sort();
        for copies in repaired.chunk_by(|a, b| a.0.job == b.0.job) {
            self.out.propose(Op::Job(copies[0].0.job, JobOp::Repaired(copies.to_vec())));
        }
    }

    /// Drains the machines whose nodes have been told to stop, and moves all drains along.
    pub(in crate::leader) fn review_drains(&mut self, state: &State) {
        let Self { registry, inventory, jobs, now, out, .. } = self;
        let view = View { state, registry, inventory, jobs, now: *now };
        if let Some(machines) = newly_leaving(view) {
            self.requests.propose_leaving(machines, out);
        }
        self.drains.review(view, out);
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
}

/// The driver of a job that has finished may still be writing its results.
fn may_host(state: &State, id: JobId, machine: &MachineName) -> bool {
    state.job(id).is_some_and(|job| {
        matches!(job.outcome(), None | Some(Outcome::Finished))
            && job.drivers.host.as_ref() == Some(machine)
    })
}
