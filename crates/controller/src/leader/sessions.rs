//! Takes what workers and nodes say, and notices when they stop.

use stencil_checkpoint::Owner;
use stencil_placement::Cost;
use stencil_protocol::client::Outcome;
use stencil_protocol::node::{self, FromNode, HEARTBEAT_MS, ToNode, WorkerEnd};
use stencil_protocol::worker::{self, FromWorker, ToWorker};
use stencil_protocol::{JobId, MachineName, WorkerName};

use super::Leader;
use crate::state::{JobOp, Op};
use crate::{ConnId, State};

/// Sizes and times from workers are cut to this, so that no sum of them overflows.
const MEASURE_MAX: u64 = 1 << 44;

impl Leader {
    pub fn on_worker(&mut self, state: &State, conn: ConnId, mut message: FromWorker) {
        self.unsettled = true;
        let seat = match &mut message {
            FromWorker::Hello(hello) => return self.greet_worker(state, conn, hello),
            _ if !self.roster.has_worker_on(conn) => return self.out.close(conn),
            FromWorker::Traced(number, trace) => {
                return self.on_traced(conn, *number, std::mem::take(trace));
            }
            FromWorker::Report(report) => report.seat,
            FromWorker::Fetched(seat, ..)
            | FromWorker::Offer(seat, ..)
            | FromWorker::Pulse(seat, _)
            | FromWorker::Trouble(seat, _)
            | FromWorker::Loads(seat, _)
            | FromWorker::Mended(seat, _)
            | FromWorker::Waits(seat, _) => *seat,
        };
        if !self.jobs.get(&seat.job).is_some_and(|job| job.is_seated(seat, conn)) {
            return;
        }
        if let FromWorker::Waits(_, waits) = message {
            return self.on_waits(seat, waits);
        }
        self.conduct(state, seat.job, |job, scene| {
            job.count(&message);
            match message {
                FromWorker::Report(report) => {
                    let state_bytes = report.state_bytes.min(MEASURE_MAX);
                    job.on_report(scene, worker::Report { state_bytes, ..report });
                }
                FromWorker::Fetched(_, position, pieces, last) => {
                    job.on_fetched(scene, seat.member, position, pieces, last);
                }
                FromWorker::Offer(_, position, bytes) => {
                    job.on_offer(seat.member, position, bytes.min(MEASURE_MAX));
                }
                FromWorker::Pulse(_, pulse) => job.view.watchdog.on_pulse(seat.member, *pulse),
                FromWorker::Trouble(_, trouble) => job.on_trouble(scene, seat.member, trouble),
                FromWorker::Loads(_, loads) => {
                    job.gauge.on_loads(seat.member, &loads, scene.now_ms);
                    let costs = loads.partitions.iter().map(|load| Cost {
                        partition: load.partition,
                        iteration_ns: load.iteration_ns.min(MEASURE_MAX),
                        state_bytes: load.state_bytes.min(MEASURE_MAX),
                    });
                    if let Some(member) = scene.job.crew.get(seat.member) {
                        let machine = &member.info.name.machine.0;
                        job.view.balancer.on_loads(seat.member, machine, costs.collect());
                    }
                }
                FromWorker::Mended(_, answer) => job.on_mended(scene, seat.member, answer),
                FromWorker::Hello(_) | FromWorker::Waits(..) | FromWorker::Traced(..) => {}
            }
        });
    }

    pub fn on_node(&mut self, state: &State, conn: ConnId, message: FromNode) {
        self.unsettled = true;
        if let FromNode::Hello(hello) = message {
            return self.greet_node(state, conn, *hello);
        }
        let Some(machine) = self.roster.machine_on(conn).cloned() else {
            return self.out.close(conn);
        };
        let now = self.now_ms();
        self.inventory.on_message(&machine, &message, now);
        let Some(node) = self.roster.nodes.get_mut(&machine) else { return };
        node.heard_ms = now;
        match message {
            FromNode::Workers(workers) => {
                (node.workers, self.roster.changed_ms) = (workers, now);
                self.drop_ended_workers(state, &machine);
            }
            FromNode::WorkerEnded(end) => {
                node.workers.retain(|worker| worker.incarnation != end.process.incarnation);
                self.on_worker_ended(state, &machine, end);
            }
            FromNode::NotStored(pack, why) => {
                let reason = format!("{machine} could not store its copy: {why}");
                self.conduct(state, pack.job, |job, scene| {
                    job.give_up_checkpoint(scene, pack.checkpoint, None, reason);
                });
            }
            FromNode::ErrandDone(id, outcome) => self.restarts.on_done(&machine, &id, &outcome),
            FromNode::DriverEnded(id, end) => {
                node.drivers.remove(&id);
                self.conduct(state, id, |job, scene| job.on_driver_ended(scene, &machine, end));
            }
            FromNode::Printed(by, text) => self.on_printed(state, machine, by, text),
            FromNode::Hello(_) | FromNode::Heartbeat | FromNode::Stored(..) | FromNode::Lost(_) => {
            }
        }
    }

    pub fn on_closed(&mut self, state: &State, conn: ConnId) {
        self.unsettled = true;
        let now = self.now_ms();
        if let Some(worker) = self.roster.remove_worker(conn, now) {
            self.staffing.stir();
            if let Some(job) = state.holder(&worker.name)
                && let Some(member) = job.crew.member(&worker)
            {
                self.conduct(state, job.id, |job, _| job.view.seats.on_absent(member, now));
            }
        } else if let Some(machine) = self.roster.remove_node(conn) {
            self.inventory.disconnect(&machine, now);
        } else if let Some(id) = self.drivers.remove(&conn) {
            self.conduct(state, id, |job, scene| job.on_driver_closed(scene, conn));
            self.jobs.entry(id).and_modify(|job| drop(job.driver.take_if(|s| s.conn == conn)));
        } else {
            self.requests.forget(conn);
        }
    }

    /// Ends the sessions of a machine whose heartbeats have stopped. If it wakes, it starts afresh.
    pub(super) fn drop_silent_machines(&mut self, state: &State) {
        let now = self.now_ms();
        let is_silent =
            |node: &super::roster::Node| now - node.heard_ms >= super::roster::SILENCE_MS;
        let silent = self.roster.nodes.iter().filter(|(_, node)| is_silent(node));
        let conns =
            silent.flat_map(|(name, n)| n.conn.into_iter().chain(self.roster.sessions_on(name)));
        conns.collect::<Vec<_>>().into_iter().for_each(|conn| self.hang_up(state, conn));
    }

    /// Has packs rebuilt and deleted.
    pub(super) fn tend_stores(&mut self, state: &State) {
        let owner = |id| match state.manifest(id) {
            Some(manifest) => Owner::Live(manifest),
            None if id < state.next_job => Owner::Ended,
            None => Owner::Unknown,
        };
        for (machine, message) in self.inventory.tend(self.now_ms(), owner) {
            if let Some(conn) = self.roster.node_conn(&machine) {
                self.out.tell_node(conn, message);
            }
        }
        let mut repaired = self.inventory.take_repaired();
        repaired.sort();
        for copies in repaired.chunk_by(|a, b| a.0.job == b.0.job) {
            self.out.propose(Op::Job(copies[0].0.job, JobOp::Repaired(copies.to_vec())));
        }
    }

    pub(super) fn hang_up(&mut self, state: &State, conn: ConnId) {
        self.out.close(conn);
        self.on_closed(state, conn);
    }

    fn greet_worker(&mut self, state: &State, conn: ConnId, hello: &worker::Hello) {
        let (worker, now) = (&hello.worker, self.now_ms());
        let machine = &worker.name.machine;
        let abandoned =
            self.roster.nodes.contains_key(machine) && self.roster.is_silent(machine, now);
        if abandoned || worker.cores == 0 || self.roster.has_worker_on(conn) {
            return self.hang_up(state, conn);
        }
        if let Some(earlier) = self.roster.session(worker) {
            self.hang_up(state, earlier);
        }
        self.roster.add_worker(conn, worker.clone(), now);
        self.roster.builtins = Some(hello.builtins.clone());
        self.staffing.stir();
        self.out.tell_worker(conn, ToWorker::Welcome(self.out.term));

        let holder = state.holder(&worker.name);
        let seat = holder.and_then(|job| Some(job.seat(job.crew.member(worker)?)));
        let (kept, stale) = match hello.seated {
            Some((held, granted)) if Some(held) == seat => (Some(granted), None),
            seated => (None, seated),
        };
        stale.into_iter().for_each(|(held, _)| self.out.tell_worker(conn, ToWorker::Leave(held)));
        if let Some(seat) = seat {
            self.conduct(state, seat.job, |job, scene| {
                job.on_present(scene, seat.member, conn, kept)
            });
        }
    }

    fn greet_node(&mut self, state: &State, conn: ConnId, mut hello: node::Hello) {
        let (machine, now) = (hello.machine.clone(), self.now_ms());
        if self.roster.machine_on(conn).is_some() {
            return self.hang_up(state, conn);
        }
        if let Some(other) = self.roster.nodes.get(&machine)
            && let Some(earlier) = other.conn
        {
            // A folder is locked by its node, so a successor in the same one is no impostor.
            let succeeds = other.incarnation == hello.incarnation
                || (other.store.ip() == hello.store.ip() && other.data_dir == hello.data_dir);
            if !succeeds && now - other.heard_ms < 3 * HEARTBEAT_MS {
                let why = format!(
                    "the node at {} is called `{machine}` already; give each machine its own name",
                    other.store
                );
                self.out.tell_node(conn, ToNode::Rejected(why));
                return self.out.close(conn);
            }
            self.hang_up(state, earlier);
        }
        self.out.tell_node(conn, ToNode::Welcome(self.out.term));
        // Those that are stopped must not count as running, in case their jobs come back here.
        for id in hello.drivers.extract_if(.., |&mut id| !may_host(state, id, &machine)) {
            self.out.tell_node(conn, ToNode::StopDriver(id));
        }
        self.inventory.connect(&hello);
        self.inventory.set_drained(&machine, state.is_drained(&machine));
        self.roster.add_node(conn, hello, now);
        self.drop_ended_workers(state, &machine);
    }

    /// Ends the sessions of members that their node no longer lists.
    fn drop_ended_workers(&mut self, state: &State, machine: &MachineName) {
        self.staffing.stir();
        let members = state.live.values().flat_map(|job| job.crew.members_on(machine));
        for worker in members {
            if let Some(conn) =
                self.roster.session(worker).filter(|_| self.roster.has_ended(worker))
            {
                self.hang_up(state, conn);
            }
        }
    }

    fn on_worker_ended(&mut self, state: &State, machine: &MachineName, end: WorkerEnd) {
        self.drop_ended_workers(state, machine);
        let name = WorkerName { machine: machine.clone(), index: end.process.index };
        let Some(id) = end.suspects.first().map(|s| s.0).or(state.holder(&name).map(|job| job.id))
        else {
            return;
        };
        self.conduct(state, id, |job, scene| job.on_worker_ended(scene, name, end));
    }
}

/// The driver of a job that has finished may still be writing its results.
fn may_host(state: &State, id: JobId, machine: &MachineName) -> bool {
    state.job(id).is_some_and(|job| {
        matches!(job.outcome, None | Some(Outcome::Finished))
            && job.submitted.as_ref().is_some_and(|s| s.host.as_ref() == Some(machine))
    })
}
