//! A controller process.

use std::collections::BTreeSet;

use stencil_controller::state::{Ask, AttemptOp, Op};
use stencil_controller::{Action, Command, ConnId, Controller, Now, Outgoing, TICK_MS};
use stencil_protocol::client::{Reply, Request};
use stencil_protocol::worker::{Order, ToWorker};
use stencil_protocol::{Term, status};

use crate::network::{ConnectionId, Incoming, Service, decode};
use crate::{Entry, Host, MS, Micros, Moment, Pid, Role, SECOND, START_AGAIN_SEEDS, World};

const PORT: u16 = 7000;
/// The wall clock when a simulation begins.
const EPOCH_MS: u64 = 1_800_000_000_000;

pub(crate) struct ControllerProcess {
    logic: Controller,
    started: Micros,
    /// The connections that have opened a job, and so now carry a driver's messages.
    drivers: BTreeSet<ConnectionId>,
    /// Those that it has closed, and no longer reads.
    closed: BTreeSet<ConnectionId>,
}

impl Host {
    pub(crate) fn controller_address(self) -> String {
        self.address(PORT).to_string()
    }
}

pub(crate) fn new_controller(host: Host, pid: Pid) -> Controller {
    Controller::new(status::Process {
        role: status::Role::Controller,
        machine: host.machine_name(),
        pid: pid.0,
        account: None,
        data_dir: String::new(),
        leader: false,
        address: host.controller_address(),
        index: None,
        cores: None,
        job: None,
        domain: Default::default(),
    })
}

pub(crate) fn kind_of(command: &Command) -> Entry {
    match &command.op {
        Op::Ask(.., ask) if matches!(**ask, Ask::Move { .. }) => Entry::Patch,
        Op::Ask(..) => Entry::Request,
        Op::Attempt { op: AttemptOp::Patch(_), .. } => Entry::Patch,
        Op::Attempt { op: AttemptOp::Checkpoint { .. }, .. } => Entry::Checkpoint,
        Op::Attempt { op: AttemptOp::Acknowledge(_), .. } => Entry::Acknowledge,
        Op::Attempt { op: AttemptOp::Rollback(_), .. } => Entry::Rollback,
        _ => Entry::Other,
    }
}

impl World {
    /// The hosts of the controllers.
    pub fn controller_hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (1..=self.setup.controllers).map(Host)
    }

    pub(crate) fn start_controller(&mut self, host: Host) -> Pid {
        let pid = self.spawn(host, Role::Controller);
        let (mut logic, started) = (new_controller(host, pid), self.now);
        if let Some(ranks) = self.setup.relay_from {
            logic = logic.with_relay_from(ranks);
        }
        let (drivers, closed) = Default::default();
        self.controllers.insert(pid, ControllerProcess { logic, started, drivers, closed });
        self.network.listeners.insert(host.address(PORT), pid);
        pid
    }

    /// Only a leader has anything to do when time passes.
    pub(super) fn tick_while_leading(&mut self, pid: Pid, term: Term) {
        let delay = self.dice.within(TICK_MS * MS * 9 / 10..=TICK_MS * MS);
        self.later(pid, delay, move |world| {
            if world.log.term_led_by(pid) == Some(term) {
                world.tell_controller(pid, |_| {});
                world.tick_while_leading(pid, term);
            }
        });
    }

    pub(crate) fn controller_receives(&mut self, pid: Pid, id: ConnectionId, incoming: Incoming) {
        let conn = ConnId(id.0);
        let process = &self.controllers[&pid];
        match incoming {
            _ if process.closed.contains(&id) => {}
            Incoming::Connected | Incoming::Data(Service::Mesh, _) => {}
            Incoming::Closed => self.tell_controller(pid, |logic| logic.on_closed(conn)),
            Incoming::Data(Service::Node, bytes) => {
                self.tell_controller(pid, |logic| logic.on_node(conn, decode(&bytes)));
            }
            Incoming::Data(Service::Worker, bytes) => {
                self.tell_controller(pid, |logic| logic.on_worker(conn, decode(&bytes)));
            }
            Incoming::Data(Service::Client, bytes) if process.drivers.contains(&id) => {
                self.tell_controller(pid, |logic| logic.on_driver(conn, decode(&bytes)));
            }
            Incoming::Data(Service::Client, bytes) => {
                self.tell_controller(pid, |logic| logic.on_request(conn, decode(&bytes)));
            }
        }
    }

    /// Gives a running controller the time and an event, and does what it asks.
    pub(crate) fn tell_controller<T>(
        &mut self,
        pid: Pid,
        event: impl FnOnce(&mut Controller) -> T,
    ) -> T {
        let skew_ms = self.log.skews_ms.get(&self.host_of(pid)).copied().unwrap_or(0);
        let wall_ms = (EPOCH_MS + self.now / MS).saturating_add_signed(skew_ms);
        let now = self.now;
        let ControllerProcess { logic, started, .. } = self.controller(pid);
        logic.on_tick(Now { monotonic_us: now - *started, wall_ms });
        let result = event(logic);
        // A busy controller takes several events in one turn.
        if self.log.leads(pid) && self.dice.one_in(4) {
            let delay = self.dice.scale(10..=MS);
            self.later(pid, delay, move |world| world.end_turn(pid));
        } else {
            self.end_turn(pid);
        }
        result
    }

    fn end_turn(&mut self, pid: Pid) {
        while let Some(action) = self.controller(pid).logic.poll() {
            self.perform_for_controller(pid, action);
        }
        // The leader's invariants cost too much for every turn, and a broken count stays broken.
        if self.now.is_multiple_of(17)
            && let Some(invariant) = self.controller(pid).logic.broken_invariant()
        {
            self.complain(format!("an invariant of a controller is broken: {invariant}"));
        }
    }

    fn controller(&mut self, pid: Pid) -> &mut ControllerProcess {
        self.controllers.get_mut(&pid).expect("it runs")
    }

    fn perform_for_controller(&mut self, pid: Pid, action: Action) {
        let id = |conn: ConnId| ConnectionId(conn.0);
        match action {
            Action::Propose(term, mut command) => {
                if let Op::Ask(.., ask) = &mut command.op
                    && let Ask::Request(Request::Drain { drained, .. }) = &mut **ask
                {
                    *drained |= self.now < self.forced_drains_at;
                }
                if self.setup.seed >= START_AGAIN_SEEDS
                    && let Op::Attempt { job, attempt, op } = &mut command.op
                    && let AttemptOp::Patch(patch) = op
                    && self.may_force_start(*job)
                {
                    *op = AttemptOp::StartAgain(patch.clone());
                    self.note_forced_proposal(*job, *attempt);
                }
                self.propose(pid, term, &command);
            }
            Action::Plan(planner) => planner.run(),
            Action::Confirm(term, ticket) => self.confirm(pid, term, ticket),
            Action::Send(conn, Outgoing::Reply(reply)) => {
                if let Reply::Opened(_) = reply {
                    self.controller(pid).drivers.insert(id(conn));
                }
                self.send(pid, id(conn), &reply);
            }
            Action::Send(conn, Outgoing::Driver(message)) => self.send(pid, id(conn), &message),
            Action::Send(conn, Outgoing::Node(message)) => self.send(pid, id(conn), &message),
            Action::Send(conn, Outgoing::Worker(message)) => self.order(pid, id(conn), &message),
            Action::Close(conn) => {
                self.controller(pid).closed.insert(id(conn));
                self.close(pid, id(conn));
            }
            Action::Throttle(..) => {}
        }
    }

    /// Sends a worker a message. In a storm, one that holds a patch may be lost, repeated or late.
    fn order(&mut self, pid: Pid, id: ConnectionId, message: &ToWorker) {
        self.send(pid, id, message);
        let ToWorker::Grant(grant) = message else { return };
        let patches =
            grant.from.0 > 0 && grant.entries.iter().any(|e| matches!(e.order, Order::Patch(_)));
        let Some(worker) = self.network.peer(id, pid).filter(|_| patches) else { return };
        self.moments.push(Moment::PatchSent(worker));
        match self.dice.within(0..=20) {
            _ if !self.is_stormy => {}
            0 => {
                self.count("fault: a patch is lost");
                self.sever(id);
            }
            1 => {
                self.count("fault: a patch is repeated");
                self.send(pid, id, message);
            }
            2 => {
                self.count("fault: a patch is late");
                let delay = self.dice.scale(20 * MS..=3 * SECOND);
                self.stall(pid, id, delay);
            }
            _ => {}
        }
    }
}
