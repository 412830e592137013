//! A leader with a fake log, among scripted nodes and workers. Messages take no time.

use std::collections::{BTreeMap, VecDeque};

use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use stencil_protocol::node::{FromNode, StoreOrder, ToNode};
use stencil_protocol::status::{Event, EventKind, JobStatus};
use stencil_protocol::worker::{FromWorker, Order, ShardWrite, ToWorker, WorkerFault};
use stencil_protocol::{Assignment, Incarnation, PackId, Term};

use super::machine::{Machine, Worker};
use crate::{Action, Command, ConnId, Controller, Now, Outgoing, State, TICK_MS};
use stencil_fixtures as fixtures;

pub struct World {
    pub controller: Controller,
    /// Applies the same log, and must come to the same state.
    follower: Controller,
    pub term: Term,
    pub now_ms: u64,
    /// How far the wall clock is behind.
    pub clock_lag_ms: u64,
    /// The nodes that have been told to kill their workers. They do not obey.
    pub kills: Vec<ConnId>,
    /// Proposals that wait while the log is stalled.
    pub unapplied: VecDeque<Command>,
    pub log_stalled: bool,
    pub has_quorum: bool,
    pub machines: Vec<Machine>,
    /// What each client has been sent, and whether it was hung up on.
    pub clients: BTreeMap<ConnId, (VecDeque<Outgoing>, bool)>,
    pub throttled: bool,
    /// Everything that workers have been sent, with their machine.
    pub sent: Vec<(usize, ToWorker)>,
    serial: u64,
}

fn encoded(controller: &Controller) -> Vec<u8> {
    postcard::to_stdvec(&controller.snapshot()).unwrap()
}

impl World {
    /// With one worker on each machine.
    pub fn new(machines: usize) -> Self {
        let mut world = Self {
            controller: Controller::default(),
            follower: Controller::default(),
            term: Term(0),
            now_ms: 0,
            clock_lag_ms: 0,
            kills: Vec::new(),
            unapplied: VecDeque::new(),
            log_stalled: false,
            has_quorum: true,
            machines: Vec::new(),
            clients: BTreeMap::new(),
            throttled: false,
            sent: Vec::new(),
            serial: 0,
        };
        world.fail_over();
        (0..machines).for_each(|_| world.add_machine());
        world.run(500);
        world
    }

    pub fn fresh(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn add_machine(&mut self) {
        let worker = Worker::new(self.machines.len(), self.fresh());
        self.machines.push(Machine::new(worker));
    }

    /// The leader dies with its unapplied proposals, and one restored from a snapshot takes over.
    pub fn fail_over(&mut self) {
        let snapshot = encoded(&self.follower);
        assert!(snapshot == encoded(&self.controller), "two controllers disagree");
        (self.controller, self.term) = (Controller::default(), self.term.next());
        self.controller.on_restore(postcard::from_bytes(&snapshot).unwrap());
        self.tick();
        let incarnation = Incarnation(self.term.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        self.controller.on_leading(self.term, incarnation);
        self.unapplied.clear();
        self.clients.values_mut().for_each(|(_, closed)| *closed = true);
        self.machines.iter_mut().for_each(|m| (m.conn, m.worker.conn) = (None, None));
    }

    /// Every controller comes back with this older state.
    pub fn restore(&mut self, state: &State) {
        self.follower.on_restore(state.clone());
        self.controller.on_restore(state.clone());
        self.fail_over();
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(TICK_MS) {
            self.now_ms += TICK_MS;
            self.tick();
            (0..self.machines.len()).for_each(|index| self.step_machine(index));
            self.settle();
        }
    }

    pub fn settle(&mut self) {
        loop {
            while let Some(action) = self.controller.poll() {
                self.carry_out(action);
            }
            let Some(command) = self.unapplied.pop_front_if(|_| !self.log_stalled) else { return };
            let bytes = postcard::to_stdvec(&command).unwrap();
            self.follower.on_apply(postcard::from_bytes(&bytes).unwrap());
            self.controller.on_apply(command);
            assert_eq!(self.controller.broken_invariant(), None);
        }
    }

    /// Has both replicas apply a command as if an earlier leader had logged it.
    pub fn apply_unproposed(&mut self, command: Command) {
        self.follower.on_apply(command.clone());
        self.controller.on_following(None);
        self.controller.on_apply(command);
        self.fail_over();
    }

    pub fn send(&mut self, request: Request) -> ConnId {
        let conn = ConnId(self.fresh());
        self.clients.insert(conn, Default::default());
        self.controller.on_request(conn, request);
        self.settle();
        conn
    }

    pub fn reply(&mut self, conn: ConnId) -> Option<Reply> {
        match self.clients.get_mut(&conn)?.0.pop_front()? {
            Outgoing::Reply(reply) => Some(reply),
            other => panic!("not a reply: {other:?}"),
        }
    }

    pub fn ask(&mut self, request: Request) -> Reply {
        let conn = self.send(request);
        for _ in 0..200 {
            match self.reply(conn) {
                Some(reply) => return reply,
                None => self.run(TICK_MS),
            }
        }
        panic!("no reply");
    }

    /// Asks under a fresh key. An error is the text of the refusal.
    pub fn order(&mut self, request: impl FnOnce(RetryKey) -> Request) -> Result<(), String> {
        let key = RetryKey(self.fresh().into());
        match self.ask(request(key)) {
            Reply::Accepted => Ok(()),
            Reply::Refused(refusal) => Err(Refusal::to_string(&refusal)),
            other => panic!("unexpected: {other:?}"),
        }
    }

    pub fn job(&mut self, name: &str) -> JobStatus {
        let Reply::Status(status) = self.ask(Request::Status) else { panic!() };
        status.jobs.into_iter().rfind(|job| job.name == name).unwrap()
    }

    pub fn events(&mut self, name: &str) -> Vec<Event> {
        let request = Request::Events { name: name.into(), from: 0, follow: false };
        let Reply::Events(_, events) = self.ask(request) else { panic!() };
        events
    }

    /// The iteration and the reason of each rollback.
    pub fn rollbacks(&mut self, name: &str) -> Vec<(u64, String)> {
        let rollback = |event: Event| match event.kind {
            EventKind::Resumed { reason, .. } => Some((event.iteration.0, reason)),
            _ => None,
        };
        self.events(name).into_iter().filter_map(rollback).collect()
    }

    pub fn node_says(&mut self, machine: usize, message: FromNode) {
        if let Some(conn) = self.machines[machine].conn {
            self.controller.on_node(conn, message);
        }
    }

    pub fn worker_says(&mut self, machine: usize, message: FromWorker) {
        if let Some(conn) = self.machines[machine].worker.conn {
            self.controller.on_worker(conn, message);
        }
    }

    /// Has a worker take a message.
    pub fn deliver(&mut self, machine: usize, message: ToWorker) {
        if let ToWorker::Grant(grant) = &message {
            for entry in grant.entries.iter() {
                if let Order::Checkpoint(write) = &entry.order {
                    self.store(machine, grant.assignment, write);
                }
            }
        }
        let worker = &mut self.machines[machine].worker;
        let load = worker.load;
        for mut answer in worker.logic.answer(message) {
            if let (FromWorker::Report(report), Some(load)) = (&mut answer, load) {
                (report.busy_us, report.state_bytes) = load;
            }
            self.worker_says(machine, answer);
        }
    }

    fn tick(&mut self) {
        let wall_ms = self.now_ms - self.clock_lag_ms;
        self.controller.on_tick(Now { monotonic_us: self.now_ms * 1000, wall_ms });
    }

    fn store(&mut self, writer: usize, assignment: Assignment, write: &ShardWrite) {
        let stores = Vec::from_iter(write.stores.iter().enumerate());
        let reached =
            stores.iter().filter(|it| self.reaches(writer, *it.1)).map(|it| 1 << it.0).sum::<u32>();
        if reached == 0 {
            let fault = WorkerFault::NotSaved(write.checkpoint, "refused".into());
            return self.worker_says(writer, FromWorker::WorkerFault(assignment, fault));
        }
        let holders =
            write.sets.iter().rev().map(|set| set & reached).max_by_key(|it| it.count_ones());
        let holders = holders.unwrap();
        let (job, machines) = (assignment.job, 0..self.machines.len());
        for (machine, shard) in machines.flat_map(|it| std::iter::repeat(it).zip(&write.shards)) {
            let store = fixtures::address(machine as u32, 0);
            let is_holder = stores.iter().any(|it| *it.1 == store && holders & 1 << it.0 != 0);
            if let Some(&field) = shard.fields.first().filter(|_| is_holder) {
                let pack = PackId { job, checkpoint: write.checkpoint, shard: shard.id, field };
                self.store_pack(machine, pack);
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Propose(_, command) => self.unapplied.push_back(command),
            Action::Plan(planner) => planner.run(),
            Action::Confirm(term, ticket) => {
                self.controller.on_confirmed(term, ticket, self.has_quorum)
            }
            Action::Throttle(_, on) => self.throttled = on,
            Action::Close(conn) => {
                self.clients.entry(conn).and_modify(|(_, closed)| *closed = true);
                for machine in &mut self.machines {
                    machine.conn.take_if(|own| *own == conn);
                    machine.worker.conn.take_if(|own| *own == conn);
                }
                self.controller.on_closed(conn);
            }
            Action::Send(conn, Outgoing::Worker(message)) => {
                let found = self.machines.iter().position(|m| m.worker.conn == Some(conn));
                let Some(index) = found else { return };
                self.sent.push((index, message.clone()));
                let machine = &mut self.machines[index];
                match machine.is_up && machine.worker.is_instant && machine.worker.unread.is_empty()
                {
                    true => self.deliver(index, message),
                    false => machine.worker.unread.push_back(message),
                }
            }
            Action::Send(conn, Outgoing::Node(ToNode::KillWorker { .. })) => self.kills.push(conn),
            Action::Send(conn, Outgoing::Node(ToNode::ReplicaConfirmation(id))) => {
                let found = self.machines.iter().position(|m| m.conn == Some(conn));
                let Some(index) = found else { return };
                self.machines[index].confirmation = Some((conn, id));
                self.answer_confirmation(index);
            }
            Action::Send(conn, Outgoing::Node(ToNode::Store(StoreOrder::Verify(id, packs)))) => {
                let found = self.machines.iter().position(|m| m.conn == Some(conn));
                let Some(index) = found else { return };
                let machine = &mut self.machines[index];
                machine.verifications.extend(packs.into_iter().map(|pack| (conn, id, pack)));
                if machine.is_up && !machine.is_slow_to_read {
                    self.answer_verifications(index);
                }
            }
            Action::Send(conn, Outgoing::Node(message)) => {
                let found = self.machines.iter().position(|m| m.conn == Some(conn) && m.is_up);
                let Some(index) = found else { return };
                match message {
                    ToNode::Store(StoreOrder::Copy(pack, sources))
                        if !sources.iter().any(|&source| self.reaches(index, source)) =>
                    {
                        self.node_says(index, FromNode::NotStored(pack, "refused".into()))
                    }
                    ToNode::Store(StoreOrder::Copy(pack, _)) => self.store_pack(index, pack),
                    message => self.machines[index].obey(message),
                }
            }
            Action::Send(conn, message) => {
                self.clients.get_mut(&conn).unwrap().0.push_back(message)
            }
        }
    }
}
