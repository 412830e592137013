//! The stand-in workers. They all keep the pace of the busiest, as halos make real ones do.

use std::collections::VecDeque;

use stencil_controller::{ConnId, TICK_MS};
use stencil_fixtures::worker::InstantWorker;
use stencil_model::PartitionId;
use stencil_protocol::worker::*;
use stencil_protocol::{Assignment, Attempt, Position};

use super::Args;
use super::ocean::{KERNEL, Ocean};
use super::stores::Stores;

const ROUND_TRIP_US: u32 = 1000;

pub struct Worker {
    pub logic: InstantWorker,
    pub conn: Option<ConnId>,
    pub is_down: bool,
    /// Each with the step that the job must reach before it is finished.
    grants: VecDeque<(u64, Grant)>,
    /// The end of its grants that have come only down the tree, unless a direct one has come since.
    relayed: Position,
    busy_us: f64,
    /// The task time of one step.
    step_us: f64,
}

impl Worker {
    pub fn new(info: WorkerInfo) -> Self {
        let (conn, is_down, grants, relayed, busy_us, step_us) = Default::default();
        Self { logic: InstantWorker::new(info), conn, is_down, grants, relayed, busy_us, step_us }
    }

    /// The leader grants again what this does not say is finished.
    pub fn hello(&mut self) -> FromWorker {
        self.grants.clear();
        self.relayed = Position(0);
        let FromWorker::Hello(hello) = self.logic.hello() else { unreachable!() };
        let (round_trip_us, builtins) = (ROUND_TRIP_US, vec![KERNEL.into()]);
        FromWorker::Hello(Box::new(Hello { round_trip_us, builtins, ..*hello }))
    }
}

pub struct Workers {
    args: Args,
    pub all: Vec<Worker>,
    pub ocean: Ocean,
    /// What they have said, and the leader has yet to hear.
    pub said: Vec<(ConnId, FromWorker)>,
    /// Whether a rank of this attempt is lost.
    pub is_stalled: bool,
    /// The length of a step.
    pub step_us: f64,
    attempt: Option<Attempt>,
    /// The worker that was last asked to relay a grant, and the reports that have come up to it.
    root: usize,
    gathered: Vec<Report>,
    /// How many steps are run, and how many are granted.
    frontier: Option<f64>,
    granted: u64,
    are_loads_stale: bool,
}

impl Workers {
    pub fn new(args: Args) -> Self {
        Self {
            ocean: Ocean::new(args.clone()),
            args,
            all: Vec::new(),
            said: Vec::new(),
            is_stalled: false,
            step_us: 0.0,
            attempt: None,
            root: 0,
            gathered: Vec::new(),
            frontier: None,
            granted: 0,
            are_loads_stale: true,
        }
    }

    pub fn drift(&mut self) {
        self.ocean.drift_to(self.frontier.unwrap_or(0.0) as u64);
        self.are_loads_stale = true;
    }

    /// Ends a worker, and gives its connection.
    pub fn kill(&mut self, index: usize) -> Option<ConnId> {
        let worker = &mut self.all[index];
        self.is_stalled |= worker.logic.assignment.take().is_some();
        worker.is_down = true;
        worker.grants.clear();
        worker.conn.take()
    }

    /// Runs the job for one tick.
    pub fn compute(&mut self, stores: &mut Stores) {
        if std::mem::take(&mut self.are_loads_stale) {
            self.step_us = 0.0;
            for worker in self.all.iter_mut().filter(|it| it.logic.assignment.is_some()) {
                let costs = worker.logic.partitions.iter().map(|&it| self.ocean.cost_us(it));
                worker.step_us = costs.sum();
                let cores = f64::from(worker.logic.info.cores);
                self.step_us = self.step_us.max(worker.step_us / cores);
            }
        }
        if let Some(frontier) = self.frontier.as_mut().filter(|_| !self.is_stalled) {
            let steps = TICK_MS as f64 * 1e3 / self.step_us.max(1e3);
            *frontier = (*frontier + steps).min(self.granted as f64);
        }
        let reached = self.frontier.unwrap_or(0.0) as u64;
        for index in 0..self.all.len() {
            while let Some((_, grant)) = self.all[index].grants.pop_front_if(|it| it.0 <= reached) {
                self.finish(index, grant, stores);
            }
        }
        let reports = std::mem::take(&mut self.gathered);
        if let Some(root) = self.all[self.root].logic.assignment.filter(|_| !reports.is_empty()) {
            self.say(self.root, FromWorker::Reports(root, reports));
        }
    }

    pub fn on_message(&mut self, index: usize, message: ToWorker) {
        let worker = &mut self.all[index];
        match message {
            _ if worker.is_down => {}
            ToWorker::Grant(grant) => {
                worker.relayed = Position(0);
                let granted = worker.grants.back().map_or(worker.logic.done, |it| it.1.until);
                match grant.until {
                    until if until > granted => self.on_grant(index, grant),
                    until if until > worker.logic.done => {}
                    _ => self.answer(index, ToWorker::Grant(grant)),
                }
            }
            ToWorker::Relay(grant) => {
                self.root = index;
                let is_in_job = |it: &Assignment| it.job == grant.assignment.job;
                for index in 0..self.all.len() {
                    if let Some(assignment) = self.all[index].logic.assignment.filter(is_in_job) {
                        self.all[index].relayed = grant.until;
                        self.on_grant(index, Grant { assignment, ..grant.clone() });
                    }
                }
            }
            ToWorker::Measure(assignment, most) => {
                let loads = self.loads(index, most as usize);
                self.say(index, FromWorker::Loads(assignment, loads));
            }
            ToWorker::Probe(assignment) => {
                let reply = ProbeReply { is_busy: true, ..Default::default() };
                self.say(index, FromWorker::ProbeReply(assignment, Box::new(reply)));
            }
            ToWorker::Ping => self.say(index, FromWorker::Pong),
            message => {
                if let ToWorker::Join(_) | ToWorker::Leave(_) = message {
                    worker.grants.clear();
                    (worker.busy_us, worker.relayed) = (0.0, Position(0));
                }
                if let ToWorker::Join(join) = &message
                    && self.attempt < Some(join.assignment.attempt)
                {
                    self.attempt = Some(join.assignment.attempt);
                    (self.frontier, self.granted, self.is_stalled) = (None, 0, false);
                }
                self.answer(index, message);
            }
        }
    }

    fn on_grant(&mut self, index: usize, grant: Grant) {
        let mut due = 0;
        for entry in grant.entries.iter() {
            if let Order::Instantiate(block) = &entry.order {
                self.frontier.get_or_insert(block.iteration.0 as f64);
                due = block.iteration.0 + 1;
            }
        }
        self.granted = self.granted.max(due);
        // The first grant brings the partitions, without which there is no pace.
        let worker = &mut self.all[index];
        let is_first = worker.logic.partitions.is_empty() && worker.grants.is_empty();
        worker.grants.push_back((if is_first { 0 } else { due }, grant));
    }

    fn finish(&mut self, index: usize, grant: Grant, stores: &mut Stores) {
        let bytes = self.state_bytes(index);
        let worker = &mut self.all[index];
        for entry in grant.entries.iter() {
            match &entry.order {
                Order::Instantiate(_) => worker.busy_us += worker.step_us,
                Order::Patch(_) => self.are_loads_stale = true,
                Order::Checkpoint(write) => {
                    stores.save(grant.assignment.job, write, bytes, self.args.save_ms)
                }
                _ => {}
            }
        }
        self.answer(index, ToWorker::Grant(grant));
    }

    fn answer(&mut self, index: usize, message: ToWorker) {
        for mut answer in self.all[index].logic.answer(message) {
            if let FromWorker::Report(report) = &mut answer {
                report.busy_us = self.all[index].busy_us as u64;
                report.state_bytes = self.state_bytes(index);
            }
            match answer {
                FromWorker::Report(it)
                    if it.done <= self.all[index].relayed && it.done > Position(0) =>
                {
                    self.gathered.push(it)
                }
                answer => self.say(index, answer),
            }
        }
    }

    fn say(&mut self, index: usize, message: FromWorker) {
        self.said.extend(self.all[index].conn.map(|conn| (conn, message)));
    }

    fn state_bytes(&self, index: usize) -> u64 {
        self.all[index].logic.partitions.len() as u64 * (self.args.mib << 20)
    }

    fn loads(&self, index: usize, most: usize) -> Loads {
        let load = |&partition: &PartitionId| PartitionLoad {
            partition,
            iteration_ns: (self.ocean.cost_us(partition) * 1e3) as u64,
            state_bytes: self.args.mib << 20,
        };
        let mut partitions = Vec::from_iter(self.all[index].logic.partitions.iter().map(load));
        partitions.sort_by_key(|it| std::cmp::Reverse(it.iteration_ns));
        partitions.truncate(most);
        Loads { partitions, exchanges_per_mille: 4000, exchange_bytes: 32768, ..Loads::default() }
    }
}
