//! Takes the leader's turns, and carries messages between it and the stand-ins.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use stencil_controller::{Action, ConnId, Controller, INPUTS_IN_TURN, Now, Outgoing, TICK_MS};
use stencil_fixtures as fixtures;
use stencil_protocol::account::{Sample, Usage};
use stencil_protocol::client::{FromDriver, Reply, Request, RetryKey};
use stencil_protocol::node::{FromNode, WorkerProcess};
use stencil_protocol::worker::{FromWorker, Order, ToWorker};
use stencil_protocol::{Incarnation, Term, Timeouts};

use super::driver::Driver;
use super::stores::Stores;
use super::workers::{Worker, Workers};
use super::{Args, Cost, Meter};
use crate::Result;
use crate::codec::{decode, encode};

const DRIFT_MS: u64 = 500;

#[allow(clippy::large_enum_variant, reason = "a box would add to the time that is measured")]
pub enum Input {
    Entry(Vec<u8>),
    Node(ConnId, FromNode),
    Worker(ConnId, FromWorker),
    Driver(ConnId, FromDriver),
    Request(ConnId, Request),
    Closed(ConnId),
}

impl Input {
    fn kind(&self) -> &'static str {
        match self {
            Self::Entry(_) => "entry",
            Self::Node(_, FromNode::Hello(_)) => "node-hello",
            Self::Node(_, FromNode::Heartbeat | FromNode::Samples(_)) => "heartbeat",
            Self::Node(..) => "store",
            Self::Worker(_, FromWorker::Hello(_)) => "worker-hello",
            Self::Worker(..) => "worker",
            Self::Driver(..) => "driver",
            Self::Request(..) => "request",
            Self::Closed(_) => "closed",
        }
    }
}

#[derive(Clone, Copy)]
enum Peer {
    Node(usize),
    Worker(usize),
    Driver,
    Operator,
}

pub struct Rig {
    pub args: Args,
    pub leader: Controller,
    pub stores: Stores,
    pub workers: Workers,
    /// `None` until the job starts.
    pub driver: Option<Driver>,
    pub inputs: VecDeque<Input>,
    pub now_ms: u64,
    /// How many of the operator's requests have been answered.
    pub answers: u64,
    /// The first of the job's events that has not been traced.
    pub next_event: u64,
    pub cost: Cost,
    pub meter: Meter,
    follower: Controller,
    term: Term,
    /// Numbers connections and runs of workers.
    serial: u64,
    peers: HashMap<ConnId, Peer>,
    /// What the leader has proposed, and no controller has applied.
    log: VecDeque<Vec<u8>>,
    /// Each with when it answers.
    planners: Vec<(u64, Action)>,
}

impl Rig {
    pub fn new(args: Args, meter: Meter) -> Self {
        let mut leader = Controller::default();
        leader.on_leading(Term(1), Incarnation(1));
        Self {
            leader,
            stores: Stores::new(),
            workers: Workers::new(args.clone()),
            args,
            driver: None,
            inputs: VecDeque::new(),
            now_ms: 0,
            answers: 0,
            next_event: 0,
            cost: Cost::default(),
            meter,
            follower: Controller::default(),
            term: Term(1),
            serial: 0,
            peers: HashMap::new(),
            log: VecDeque::new(),
            planners: Vec::new(),
        }
    }

    pub fn add_machines(&mut self, count: u32) {
        let machines = self.stores.machines.len() + count as usize;
        self.stores.machines.resize_with(machines, Default::default);
        for index in self.workers.all.len()..self.workers_of(machines).start {
            let worker = self.new_worker(index);
            self.workers.all.push(worker);
        }
    }

    pub fn new_worker(&mut self, index: usize) -> Worker {
        let (index, per_machine) = (index as u32, self.args.per_machine);
        self.serial += 1;
        Worker::new(fixtures::worker(index / per_machine, index % per_machine, self.serial))
    }

    pub fn workers_of(&self, machine: usize) -> Range<usize> {
        let per_machine = self.args.per_machine as usize;
        machine * per_machine..(machine + 1) * per_machine
    }

    pub fn processes(&self, machine: usize) -> Vec<WorkerProcess> {
        let workers = &self.workers.all[self.workers_of(machine)];
        workers.iter().map(|it| fixtures::process(&it.logic.info)).collect()
    }

    /// Sends an operator's request.
    pub fn ask(&mut self, request: impl FnOnce(RetryKey) -> Request) {
        let conn = self.connect(Peer::Operator);
        self.inputs.push_back(Input::Request(conn, request(RetryKey(conn.0.into()))));
    }

    /// Makes the follower the leader, and breaks every connection.
    pub fn fail_over(&mut self) {
        self.leader = std::mem::take(&mut self.follower);
        self.follower.on_restore(decode(&encode(&self.leader.snapshot())));
        (self.inputs, self.log, self.peers, self.planners) = Default::default();
        self.stores.machines.iter_mut().for_each(|it| it.conn = None);
        self.workers.all.iter_mut().for_each(|it| it.conn = None);
        self.driver.iter_mut().for_each(|it| it.conn = None);
        self.term = self.term.next();
        let began = (self.meter)();
        self.leader.on_leading(self.term, Incarnation(self.term.0));
        self.cost.add_turn("election", (self.meter)() - began);
    }

    /// Lets one tick pass, and takes turns until nothing is left to say.
    pub fn tick(&mut self) -> Result<()> {
        self.now_ms += TICK_MS;
        self.dial();
        self.send_heartbeats();
        let now_ms = self.now_ms;
        for (_, action) in self.planners.extract_if(.., |it| it.0 <= now_ms) {
            let (Action::Plan(planner), began) = (action, (self.meter)()) else { continue };
            planner.run();
            self.cost.planner += (self.meter)() - began;
        }
        if self.args.drift > 0 && now_ms.is_multiple_of(DRIFT_MS) {
            self.workers.drift();
        }
        self.workers.compute(&mut self.stores);
        let mut inputs = Vec::new();
        loop {
            self.take_turn(inputs)?;
            let nodes = self.stores.poll(now_ms).into_iter();
            self.inputs.extend(nodes.map(|(conn, it)| Input::Node(conn, it)));
            self.inputs.extend(self.workers.said.drain(..).map(|it| Input::Worker(it.0, it.1)));
            inputs = match self.log.pop_front() {
                Some(entry) => vec![Input::Entry(entry)],
                None if self.inputs.is_empty() => return Ok(()),
                None => self.inputs.drain(..INPUTS_IN_TURN.min(self.inputs.len())).collect(),
            };
        }
    }

    fn connect(&mut self, peer: Peer) -> ConnId {
        self.serial += 1;
        self.peers.insert(ConnId(self.serial), peer);
        ConnId(self.serial)
    }

    /// Connects all who are up and have no connection.
    fn dial(&mut self) {
        for index in 0..self.stores.machines.len() {
            let (machine, number) = (&self.stores.machines[index], index as u32);
            if machine.conn.is_none() && !machine.is_down {
                let mut hello = fixtures::node(number, self.processes(index));
                hello.packs = machine.packs.clone().into_iter().collect();
                hello.is_leaving = machine.is_leaving;
                hello.marks.own = Incarnation(u64::from(number) + 1);
                hello.domain.zone = number.checked_rem(self.args.zones).map(|it| format!("z{it}"));
                hello.domain.is_durable = number.checked_rem(self.args.durable) == Some(0);
                let conn = self.connect(Peer::Node(index));
                self.stores.machines[index].conn = Some(conn);
                self.inputs.push_back(Input::Node(conn, FromNode::Hello(Box::new(hello))));
            }
        }
        for index in 0..self.workers.all.len() {
            if self.workers.all[index].conn.is_none() && !self.workers.all[index].is_down {
                let conn = self.connect(Peer::Worker(index));
                self.workers.all[index].conn = Some(conn);
                self.inputs.push_back(Input::Worker(conn, self.workers.all[index].hello()));
            }
        }
        if let Some(mut driver) = self.driver.take_if(|it| it.conn.is_none()) {
            let conn = *driver.conn.insert(self.connect(Peer::Driver));
            self.inputs.push_back(Input::Request(conn, driver.greeting(&self.workers.ocean)));
            self.driver = Some(driver);
        }
    }

    /// Machines take turns. A heartbeat carries samples if the node has pinged its workers since the last.
    fn send_heartbeats(&mut self) {
        let timeouts = Timeouts::default();
        let (period_ms, sampled_ms) = (timeouts.heartbeat_ms(), timeouts.worker_ping_ms());
        let held_us = sampled_ms.max(period_ms) * 8_000;
        let usage = Usage { held_us, computing_us: held_us, ..Usage::default() };
        for (index, machine) in self.stores.machines.iter().enumerate() {
            let own_ms = self.now_ms + index as u64 * TICK_MS;
            let Some(conn) = machine.conn.filter(|_| own_ms % period_ms < TICK_MS) else {
                continue;
            };
            let workers = self.workers.all[self.workers_of(index)].iter();
            let jobs = workers.filter_map(|it| Some(it.logic.assignment?.job));
            let samples =
                Vec::from_iter(jobs.map(|job| Sample { job, usage, ..Sample::default() }));
            let message = match own_ms % sampled_ms < period_ms && !samples.is_empty() {
                true => FromNode::Samples(samples),
                false => FromNode::Heartbeat,
            };
            self.inputs.push_back(Input::Node(conn, message));
        }
    }

    fn take_turn(&mut self, inputs: Vec<Input>) -> Result<()> {
        let now = Now { monotonic_us: self.now_ms * 1000, wall_ms: self.now_ms };
        if let [Input::Entry(entry)] = &inputs[..] {
            let began = (self.meter)();
            self.follower.on_tick(now);
            self.follower.on_apply(decode(entry));
            self.cost.follower += (self.meter)() - began;
        } else {
            self.cost.messages += inputs.len() as u64;
        }
        let (kind, began) = (inputs.last().map_or("timer", Input::kind), (self.meter)());
        self.leader.on_tick(now);
        for input in inputs {
            match input {
                Input::Entry(entry) => self.leader.on_apply(decode(&entry)),
                Input::Node(conn, message) => self.leader.on_node(conn, message),
                Input::Worker(conn, message) => self.leader.on_worker(conn, message),
                Input::Driver(conn, message) => self.leader.on_driver(conn, message),
                Input::Request(conn, request) => self.leader.on_request(conn, request),
                Input::Closed(conn) => self.leader.on_closed(conn),
            }
        }
        let mut actions = Vec::new();
        while let Some(action) = self.leader.poll() {
            match &action {
                Action::Propose(_, command) => {
                    let entry = encode(command);
                    self.cost.log_bytes += entry.len() as u64;
                    self.log.push_back(entry);
                }
                Action::Confirm(term, ticket) => self.leader.on_confirmed(*term, *ticket, true),
                Action::Send(_, message) => {
                    self.cost.sent_bytes += encode(message).len() as u64;
                    self.cost.messages += 1;
                }
                _ => {}
            }
            actions.push(action);
        }
        self.cost.add_turn(kind, (self.meter)() - began);
        actions.into_iter().try_for_each(|action| self.carry_out(action))
    }

    fn carry_out(&mut self, action: Action) -> Result<()> {
        match action {
            Action::Plan(_) => self.planners.push((self.now_ms + self.args.plan_ms, action)),
            Action::Close(conn) => {
                match (self.peers.remove(&conn), &mut self.driver) {
                    (Some(Peer::Node(index)), _) => self.stores.machines[index].conn = None,
                    (Some(Peer::Worker(index)), _) => self.workers.all[index].conn = None,
                    (Some(Peer::Driver), Some(driver)) => driver.conn = None,
                    _ => return Ok(()),
                }
                self.inputs.push_back(Input::Closed(conn));
            }
            Action::Send(conn, message) => self.deliver(conn, message)?,
            _ => {}
        }
        Ok(())
    }

    fn deliver(&mut self, conn: ConnId, message: Outgoing) -> Result<()> {
        match (self.peers.get(&conn), message) {
            (Some(&Peer::Worker(index)), Outgoing::Worker(message)) => {
                self.cost.patch_bytes += patch_bytes(&message);
                self.workers.on_message(index, message);
            }
            (Some(&Peer::Node(index)), Outgoing::Node(message)) => self.stores.obey(index, message),
            (Some(Peer::Driver), message) if let Some(driver) = &mut self.driver => {
                let answers = driver.answer(message, &self.workers.ocean)?;
                self.inputs.extend(answers.into_iter().map(|it| Input::Driver(conn, it)));
            }
            (_, Outgoing::Reply(Reply::Refused(why))) => return Err(why.to_string().into()),
            (_, Outgoing::Reply(_)) => self.answers += 1,
            _ => {}
        }
        Ok(())
    }
}

fn patch_bytes(message: &ToWorker) -> u64 {
    let ToWorker::Grant(grant) = message else { return 0 };
    let orders = grant.entries.iter().map(|entry| &entry.order);
    let patches = orders.filter(|it| matches!(it, Order::Patch(_) | Order::GhostZones(_)));
    patches.map(|order| encode(order).len() as u64).sum()
}
