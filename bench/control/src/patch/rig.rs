//! Production controllers and worker engines in one thread, with every message encoded and decoded.
//!
//! Left out are sockets, TLS and the log's disk. Time stands still, so nothing periodic is counted.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use stencil_controller::{Action, ConnId, Controller, Now, Outgoing, TICK_MS};
use stencil_model::{Iteration, Statement, StatementId, ValueId};
use stencil_protocol::client::{FromDriver, JobSpec, Moves, Reply, Request, RetryKey, ToDriver};
use stencil_protocol::node::FromNode;
use stencil_protocol::worker::{FromWorker, WorkerFault};
use stencil_protocol::{Incarnation, Term};
use stencil_worker::{Core, Engine};

use super::cast::{WORKERS_PER_MACHINE, index, node, worker};
use super::cost::Cost;
use crate::Result;
use crate::codec::{decode, encode};
use crate::cpu::thread_us as cpu_us;

const JOB: &str = "patch";
/// Workers' connections are numbered from zero, and nodes' from here.
const FIRST_NODE: u64 = 1 << 32;
const DRIVER: ConnId = ConnId(2 << 32);
const OPERATOR: ConnId = ConnId(3 << 32);
/// The leader waits for a moment before it starts a job or rolls one back, but not for this long.
const TIMEOUT_TICKS: u32 = 50;

/// Whether workers run the tasks that become ready.
#[derive(Clone, Copy, PartialEq)]
pub enum Tasks {
    Held,
    Run,
}

/// Encoded messages, each with the worker that it is to or from.
type Mail = Vec<(usize, Vec<u8>)>;

pub struct Rig {
    leader: Controller,
    followers: Vec<Controller>,
    workers: Vec<Engine>,
    now: Now,
    log: Vec<Vec<u8>>,
    to_workers: Mail,
    to_leader: Mail,
    /// Workers that have had news, and so may have tasks or messages.
    stirred: Vec<usize>,
    cores: Vec<Core>,
    issued: StatementId,
    committed: Iteration,
    requests: u128,
    cost: Cost,
}

impl Rig {
    /// A cluster whose workers are all held by one open job.
    pub fn new(controllers: u32, workers: u32) -> Result<Self> {
        let kernels = Arc::new(super::script::kernels());
        let mut rig = Self {
            leader: Controller::default(),
            followers: (1..controllers).map(|_| Controller::default()).collect(),
            workers: (0..workers).map(|n| Engine::new(worker(n), kernels.clone())).collect(),
            now: Now::default(),
            log: Vec::new(),
            to_workers: Mail::new(),
            to_leader: Mail::new(),
            stirred: Vec::new(),
            cores: Vec::new(),
            issued: StatementId(0),
            committed: Iteration(0),
            requests: 0,
            cost: Cost::default(),
        };
        rig.leader.on_leading(Term(1), Incarnation(1));
        for first in (0..workers).step_by(WORKERS_PER_MACHINE as usize) {
            let hello = node(first..workers.min(first + WORKERS_PER_MACHINE));
            rig.leader.on_node(ConnId(FIRST_NODE + u64::from(first)), hello);
        }
        rig.to_leader = rig.workers.iter_mut().map(|w| encode(&w.hello())).enumerate().collect();
        rig.settle(Tasks::Held)?;
        let spec = JobSpec { workers: Some(workers), ..stencil_client::job_spec(JOB) };
        rig.leader.on_request(DRIVER, Request::Open(RetryKey(0), spec));
        rig.settle(Tasks::Held)?;
        rig.leader.on_driver(DRIVER, FromDriver::Watch(ValueId(0)));
        (0..TIMEOUT_TICKS / 2).try_for_each(|_| rig.tick().map(drop))?;
        Ok(rig)
    }

    pub fn issue(&mut self, statements: Vec<Statement>) {
        let first = self.issued;
        self.issued.0 += statements.len() as u64;
        let message = encode(&FromDriver::Issue(first, statements));
        let began = cpu_us();
        self.leader.on_driver(DRIVER, decode(&message));
        self.cost.leader_us += cpu_us() - began;
    }

    pub fn finish_iterations(&mut self, count: u64) -> Result<()> {
        self.stirred = (0..self.workers.len()).collect();
        self.settle(Tasks::Run)?;
        match self.committed == Iteration(count) {
            true => Ok(()),
            false => Err(format!("the job stalled at iteration {}", self.committed).into()),
        }
    }

    /// Does what `stencil move` does.
    pub fn patch(&mut self, moves: Moves) -> Result<Cost> {
        self.requests += 1;
        let request = Request::Move { key: RetryKey(self.requests), name: JOB.into(), moves };
        let began = cpu_us();
        self.leader.on_request(OPERATOR, request);
        self.cost.leader_us += cpu_us() - began;
        self.settle(Tasks::Run)
    }

    /// Has a worker call for a rollback, and returns the cost of the tick that makes it.
    pub fn roll_back(&mut self) -> Result<Cost> {
        let assignment = self.workers[0].assignment().ok_or("the job is not running")?;
        let fault = WorkerFault::Inconsistent("the benchmark wants a rebuild".into());
        self.leader.on_worker(ConnId(0), FromWorker::WorkerFault(assignment, fault));
        for _ in 0..TIMEOUT_TICKS {
            let cost = self.tick()?;
            if self.workers[0].assignment() != Some(assignment) {
                return Ok(cost);
            }
        }
        Err("the job did not roll back".into())
    }

    /// Delivers messages until there are none, and returns the cost since it last did.
    pub fn settle(&mut self, tasks: Tasks) -> Result<Cost> {
        loop {
            let began = cpu_us();
            self.lead()?;
            let led = cpu_us();
            for command in take(&mut self.log) {
                self.followers.iter_mut().for_each(|follower| follower.on_apply(decode(&command)));
            }
            let followed = cpu_us();
            let transfer_us = self.work(tasks)?;
            self.cost.leader_us += led - began;
            self.cost.followers_us += followed - led;
            self.cost.workers_us += cpu_us() - followed - transfer_us;
            self.cost.transfer_us += transfer_us;
            if self.to_leader.is_empty() {
                return Ok(take(&mut self.cost));
            }
        }
    }

    fn tick(&mut self) -> Result<Cost> {
        self.now.monotonic_us += TICK_MS * 1000;
        self.now.wall_ms += TICK_MS;
        self.leader.on_tick(self.now);
        for first in (0..self.workers.len() as u64).step_by(WORKERS_PER_MACHINE as usize) {
            self.leader.on_node(ConnId(FIRST_NODE + first), FromNode::Heartbeat);
        }
        self.settle(Tasks::Held)
    }

    fn lead(&mut self) -> Result<()> {
        for (worker, message) in take(&mut self.to_leader) {
            self.count(&message, 1);
            self.leader.on_worker(ConnId(worker as u64), decode(&message));
        }
        while let Some(action) = self.leader.poll() {
            match action {
                Action::Propose(_, command) => {
                    let command = encode(&command);
                    self.count(&command, self.followers.len() as u64);
                    self.leader.on_apply(decode(&command));
                    self.log.push(command);
                }
                Action::Plan(planner) => planner.run(),
                Action::Confirm(term, ticket) => self.leader.on_confirmed(term, ticket, true),
                Action::Send(conn, Outgoing::Worker(message)) => {
                    let message = encode(&message);
                    self.count(&message, 1);
                    self.to_workers.push((conn.index(), message));
                }
                Action::Send(_, Outgoing::Driver(ToDriver::Progress(progress))) => {
                    self.committed = progress.iterations;
                }
                Action::Send(_, Outgoing::Reply(Reply::Refused(refusal))) => {
                    return Err(refusal.to_string().into());
                }
                Action::Send(..) | Action::Close(_) | Action::Throttle(..) => {}
            }
        }
        Ok(())
    }

    /// Lets the workers do all that they can, and returns the part of that spent in tasks.
    fn work(&mut self, tasks: Tasks) -> Result<u64> {
        for (worker, message) in take(&mut self.to_workers) {
            self.workers[worker].on_leader(decode(&message));
            self.stirred.push(worker);
        }
        let mut transfer_us = 0;
        while !self.stirred.is_empty() {
            let (mut frames, mut busy) = (Mail::new(), Vec::new());
            self.stirred.sort_unstable();
            self.stirred.dedup();
            for worker in take(&mut self.stirred) {
                self.workers[worker].catch_up();
                self.collect(worker, &mut frames)?;
                while tasks == Tasks::Run && self.start(worker, busy.len()) {
                    busy.push(worker);
                }
            }
            let began = cpu_us();
            for core in &mut self.cores[..busy.len()] {
                core.execute(|to, head, body| frames.push((index(to), [head, body].concat())));
            }
            transfer_us += cpu_us() - began;
            for (&worker, core) in busy.iter().zip(&mut self.cores) {
                self.workers[worker].finish(core, Duration::ZERO);
            }
            frames.iter().for_each(|(worker, frame)| self.workers[*worker].on_peer(frame, None));
            self.stirred = busy.into_iter().chain(frames.iter().map(|frame| frame.0)).collect();
        }
        Ok(transfer_us)
    }

    fn start(&mut self, worker: usize, core: usize) -> bool {
        self.cores.resize_with(self.cores.len().max(core + 1), Core::default);
        self.workers[worker].start(&mut self.cores[core])
    }

    fn collect(&mut self, worker: usize, frames: &mut Mail) -> Result<()> {
        while let Some(action) = self.workers[worker].poll() {
            match action {
                stencil_worker::Action::Tell(FromWorker::WorkerFault(_, fault)) => {
                    return Err(format!("a worker stopped: {fault:?}").into());
                }
                stencil_worker::Action::Tell(message) => {
                    self.to_leader.push((worker, encode(&message)))
                }
                stencil_worker::Action::Send(to, frame) => frames.push((index(to), frame)),
                _ => {}
            }
        }
        Ok(())
    }

    fn count(&mut self, message: &[u8], copies: u64) {
        self.cost.messages += copies;
        self.cost.bytes += copies * message.len() as u64;
    }
}
