//! A worker process. Its cores take simulated time, so a task can be in flight across anything.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stencil_model::{KernelId, PartitionId};
use stencil_protocol::peer::{Content, Header, Transfer};
use stencil_protocol::worker::{FromWorker, ToWorker, WorkerFault, WorkerInfo};
use stencil_protocol::{Assignment, Incarnation, JobId, Timeouts, WorkerName};
use stencil_worker::{Action, Core, Engine, StallMeter, TaskKind};

use super::store::Wanted;
use crate::network::{ConnectionId, Incoming, Service, decode};
use crate::{MS, Micros, Mishap, Moment, Pid, Role, SECOND, World};

const REDIAL: Micros = 50 * MS;

pub(crate) struct WorkerProcess {
    pub node: Pid,
    pub engine: Engine,
    /// What the engine's clock shows.
    now: Arc<AtomicU64>,
    /// With the time since when each has been idle.
    idle: Vec<(Core, Micros)>,
    leader: Option<SocketAddr>,
    /// The connection to it, and whether a session has begun on that.
    session: Option<(ConnectionId, bool)>,
    /// A link that breaks stays broken until the assignment is given up.
    links: BTreeMap<SocketAddr, ConnectionId>,
    stalls: StallMeter,
    save: Option<std::rc::Rc<std::cell::RefCell<super::saving::Saving>>>,
    restore: Option<Wanted>,
    /// How many tasks each kernel has begun in each partition, since it last joined a job.
    tasks_begun: BTreeMap<(KernelId, PartitionId), u32>,
}

fn header_of(frame: &[u8]) -> Header {
    postcard::take_from_bytes(frame).expect("a frame starts with a header").0
}

impl World {
    /// A worker's assignment, if it is alive and has one.
    pub fn assignment_of(&self, pid: Pid) -> Option<Assignment> {
        self.workers.get(&pid)?.engine.assignment()
    }

    /// Gives a worker a frame, now or when it wakes.
    pub fn deliver_frame(&mut self, pid: Pid, frame: Vec<u8>) {
        self.run_on(pid, move |world| {
            let Header { to, .. } = header_of(&frame);
            let is_stale = |assignment: Assignment| {
                assignment.job == to.job && assignment.attempt > to.attempt
            };
            if world.assignment_of(pid).is_some_and(is_stale) {
                world.count("a frame arrives from before a rollback");
            }
            match world.audit.moves.on_delivered(&frame, world.setup.move_budget) {
                Ok(true) => world.count("a move uses its receiver's budget"),
                Ok(false) => {}
                Err(why) => world.complain(why),
            }
            world.tell_worker(pid, |engine| engine.on_peer(&frame, None));
        });
    }

    /// In a storm, these frames may reach whoever listens at `address` at some much later time.
    pub(crate) fn deliver_late(&mut self, address: SocketAddr, frames: Vec<Vec<u8>>) {
        if !self.is_stormy || frames.is_empty() || self.dice.one_in(3) {
            return;
        }
        let delay = self.dice.scale(MS..=8 * SECOND);
        self.after(delay, move |world| {
            let Some(&pid) = world.network.listeners.get(&address) else { return };
            world.count("fault: frames arrive late");
            frames.into_iter().for_each(|frame| world.deliver_frame(pid, frame));
        });
    }

    pub(super) fn start_worker(&mut self, node: Pid, index: u32, incarnation: Incarnation) -> Pid {
        let host = self.host_of(node);
        let pid = self.spawn(host, Role::Worker);
        let (address, cores) = (host.address(self.port(pid, 1 + index)), self.machine(host).cores);
        let name = WorkerName { machine: host.machine_name(), index };
        let info = WorkerInfo { name, incarnation, address, cores, memory_bytes: 1 << 30 };
        let now = Arc::new(AtomicU64::new(0));
        let clock = now.clone();
        let process = WorkerProcess {
            node,
            engine: Engine::new(info, self.audit.input_monitor.checking_loader())
                .with_move_budget(self.setup.move_budget)
                .with_clock(move || Duration::from_micros(clock.load(Ordering::Relaxed))),
            now,
            idle: (0..cores as usize).map(|index| (Core::new(index), self.now)).collect(),
            leader: None,
            session: None,
            links: BTreeMap::new(),
            stalls: StallMeter::new(Timeouts::default()),
            save: None,
            restore: None,
            tasks_begun: BTreeMap::new(),
        };
        self.workers.insert(pid, process);
        self.network.listeners.insert(address, pid);
        pid
    }

    pub(super) fn follow_leader(&mut self, pid: Pid, address: &str) {
        self.worker(pid).leader = address.parse().ok();
        self.hang_up(pid, 0);
    }

    pub(crate) fn worker_receives(&mut self, pid: Pid, id: ConnectionId, incoming: Incoming) {
        let worker = self.worker(pid);
        let is_session = worker.session.is_some_and(|(session, _)| session == id);
        match incoming {
            Incoming::Data(Service::Mesh, frame) => self.hear_frame(pid, frame),
            Incoming::Connected if is_session => {
                worker.session = Some((id, true));
                let mut hello = worker.engine.hello();
                if let FromWorker::Hello(hello) = &mut hello {
                    hello.round_trip_us = self.reported_round_trip as u32;
                }
                self.send(pid, id, &hello);
            }
            Incoming::Data(_, bytes) if is_session => {
                let message = decode(&bytes);
                if let ToWorker::Join(_) = message {
                    worker.tasks_begun.clear();
                }
                if let ToWorker::Recall(..) = message {
                    self.count("a worker's grants are recalled");
                }
                if let ToWorker::TestLink { address } = message {
                    self.test_link(pid, address);
                }
                self.tell_worker(pid, |engine| engine.on_leader(message));
            }
            Incoming::Closed if is_session => self.hang_up(pid, REDIAL),
            Incoming::Closed => {
                if let Some((&address, _)) = worker.links.iter().find(|(_, link)| **link == id) {
                    self.tell_worker(pid, |engine| engine.on_link_broken(address));
                }
            }
            _ => {}
        }
    }

    /// Gives a running worker an event, does what it asks, and sets its idle cores to work.
    pub(super) fn tell_worker(&mut self, pid: Pid, event: impl FnOnce(&mut Engine)) {
        event(&mut self.worker(pid).engine);
        while let Some((mut core, since)) = self.worker(pid).idle.pop() {
            if !self.worker(pid).engine.start(&mut core) {
                self.worker(pid).idle.push((core, since));
                break;
            }
            core.set_waited(Duration::from_micros(self.now - since));
            if self.is_stuck(pid, &core) {
                continue;
            }
            let time = self.task_time(pid, &core);
            let job = core.assignment().map(|assignment| assignment.job.index());
            self.note_computing(|index, _| Some(index) == job, time);
            let due = self.now + time;
            self.later(pid, time, move |world| {
                core.assignment().into_iter().for_each(|it| world.note_task_ended(it.job, due));
                world.finish_task(pid, core, time);
            });
        }
        if self.worker(pid).idle.is_empty() {
            self.worker(pid).engine.catch_up();
        }
        while let Some(action) = self.worker(pid).engine.poll() {
            self.perform_for_worker(pid, action);
        }
        self.worker(pid).engine.check_invariants();
    }

    fn worker(&mut self, pid: Pid) -> &mut WorkerProcess {
        let worker = self.workers.get_mut(&pid).expect("it runs");
        worker.now.store(self.now * self.lease_clock_rate, Ordering::Relaxed);
        worker
    }

    fn hear_frame(&mut self, pid: Pid, frame: Vec<u8>) {
        self.moments.push(Moment::Frame(pid, frame.clone()));
        if self.is_stormy && self.dice.one_in(100) {
            self.count("fault: a frame is repeated");
            let (delay, frame) = (self.dice.scale(10..=5 * SECOND), frame.clone());
            self.after(delay, move |world| world.deliver_frame(pid, frame));
        }
        self.deliver_frame(pid, frame);
    }

    /// A worker that wakes tells the leader how long it slept.
    pub(crate) fn report_pause(&mut self, pid: Pid, pause: Micros) {
        let ms = pause / MS;
        if self.workers.contains_key(&pid) && ms >= Timeouts::default().heartbeat_ms() {
            self.perform_for_worker(pid, Action::Tell(FromWorker::Paused { ms }));
        }
    }

    /// Has each worker that runs look for links that keep stalling.
    pub(crate) fn sample_links(&mut self) {
        if self.network.cuts.is_empty() {
            return;
        }
        for pid in Vec::from_iter(self.workers.keys().copied().filter(|&pid| self.is_running(pid)))
        {
            let (network, worker) = (&self.network, self.workers.get_mut(&pid).expect("it runs"));
            let stalled = worker.links.iter().filter(|(_, id)| network.is_stalled(**id));
            let stalled = || stalled.map(|(&address, _)| address).collect();
            for report in worker.stalls.sample(self.now / MS, stalled) {
                self.perform_for_worker(pid, Action::Tell(report));
            }
        }
    }

    fn test_link(&mut self, pid: Pid, address: SocketAddr) {
        let Some(&peer) = self.network.listeners.get(&address) else { return };
        let (from, to) = (self.host_of(pid), self.host_of(peer));
        let handshake = 6 * (self.latency(from, to) + self.mesh_delay(from, to));
        self.later(pid, handshake, move |world| {
            if world.network.joins(from, to, true) && world.is_running(peer) {
                world.perform_for_worker(pid, Action::Tell(FromWorker::LinkWorks { address }));
            }
        });
    }

    /// Whether this task is the one that never ends.
    fn is_stuck(&mut self, pid: Pid, core: &Core) -> bool {
        let is_due = self.mishap == Some(Mishap::Stuck);
        let place = core.place().filter(|_| is_due);
        let Some((kernel, (_, partition, _))) = core.kernel().zip(place) else { return false };
        let begun = self.worker(pid).tasks_begun.entry((kernel, partition)).or_default();
        *begun += 1;
        let has_history = *begun > 2;
        let is_stuck = self.mishap.take_if(|_| has_history).is_some();
        if let Some(assignment) = core.assignment().filter(|_| is_stuck) {
            self.end_on_leaving(pid, assignment.job);
        }
        is_stuck
    }

    /// A worker ends itself if it leaves a job while a core is still in one of its kernels.
    fn end_on_leaving(&mut self, pid: Pid, job: JobId) {
        self.later(pid, Timeouts::default().failure_ms() * MS, move |world| {
            match world.assignment_of(pid).is_some_and(|assignment| assignment.job == job) {
                true => world.end_on_leaving(pid, job),
                false => world.end(pid),
            }
        });
    }

    fn task_time(&mut self, pid: Pid, core: &Core) -> Micros {
        let Some((_, partition, iteration)) = core.place() else { return self.dice.scale(2..=200) };
        self.moments.push(Moment::Task(pid, iteration));
        if let Some(Mishap::Long { partitions, every, time }) = self.mishap
            && partition.0 < partitions
            && iteration.0.is_multiple_of(every.0)
        {
            return time;
        }
        if self.is_stormy && self.dice.one_in(2000) {
            return self.dice.scale(100 * MS..=8 * SECOND);
        }
        let is_hot = self.setup.has_hot_spots && partition.0 % 8 < 2;
        let slowness = self.machines[&self.host_of(pid)].slowness;
        let usual = self.setup.task_time * slowness * if is_hot { 4 } else { 1 };
        let time = self.dice.within(usual / 2..=usual * 3 / 2);
        if let TaskKind::Fused { .. } = core.task_kind() {
            self.count("a task runs fused launches");
        }
        if core.is_for_copy() {
            self.count("a task runs in a ghost zone");
        }
        if core.task_kind() != TaskKind::Edges {
            return time;
        }
        self.count("a task computes only edges");
        time / 16 + 1
    }

    fn finish_task(&mut self, pid: Pid, mut core: Core, time: Micros) {
        let assignment = core.assignment().expect("a core with a task has an assignment");
        let mut frames = Vec::new();
        core.execute(|address, header, payload| frames.push((address, [header, payload].concat())));
        if let Some((_, _, iteration)) = core.place() {
            self.audit_task(assignment, iteration, time);
            if self
                .sabotage
                .is_some_and(|(at, until)| at == iteration && assignment.attempt < until)
            {
                frames.clear();
            }
        }
        let is_current = self.assignment_of(pid) == Some(assignment);
        if !is_current {
            self.count("a task ends after its assignment is gone");
        }
        // However late they are, the frames of one link keep their order.
        let mut late = BTreeMap::<_, Vec<_>>::new();
        for (address, frame) in frames {
            match is_current {
                true => self.send_frame(pid, address, frame),
                false => late.entry(address).or_default().push(frame),
            }
        }
        late.into_iter().for_each(|(address, frames)| self.deliver_late(address, frames));
        let now = self.now;
        let worker = self.worker(pid);
        worker.engine.finish(&mut core, Duration::from_micros(time));
        worker.idle.push((core, now));
        self.tell_worker(pid, |_| {});
    }

    fn send_frame(&mut self, pid: Pid, address: SocketAddr, frame: Vec<u8>) {
        let known = self.worker(pid).links.get(&address).copied();
        let link = known.unwrap_or_else(|| self.dial(pid, address, Service::Mesh));
        self.worker(pid).links.insert(address, link);
        let header = header_of(&frame);
        if self.setup.trace_frames {
            self.trace(pid, format_args!("c{link} to {address}: {header:?}"));
        }
        if let Some(from) = self
            .assignment_of(pid)
            .filter(|it| (it.job, it.attempt) == (header.to.job, header.to.attempt))
            && let Err(why) = self.audit.moves.on_sent(from, &frame, self.setup.move_budget)
        {
            self.complain(why);
        }
        if let Content::Transfer(_, Transfer::Loaded(fields)) = &header.content {
            self.count(match fields.is_empty() {
                true => "a moving partition is not read from stores",
                false => "a moving partition is read from stores",
            });
        }
        if let Content::Transfer(_, Transfer::Offer(_)) = header.content
            && let Some(&receiver) = self.network.listeners.get(&address)
        {
            self.count("a partition moves");
            self.moments.push(Moment::PartitionTransfer(pid, receiver));
        }
        let receiver = self.network.listeners.get(&address).map(|&it| self.host_of(it));
        if receiver.is_none_or(|to| !self.wedged.contains(&(self.host_of(pid), to))) {
            self.send_bytes(pid, link, frame);
        }
    }

    fn perform_for_worker(&mut self, pid: Pid, action: Action) {
        match action {
            Action::Tell(mut message) => {
                let reports = match &mut message {
                    FromWorker::Report(report) => std::slice::from_mut(report),
                    FromWorker::Reports(_, reports) => {
                        self.count("reports come up the tree");
                        reports
                    }
                    _ => &mut [],
                };
                for report in reports {
                    report.state_bytes =
                        self.setup.reported_state_bytes.unwrap_or(report.state_bytes);
                }
                if let FromWorker::Loads(_, loads) = &mut message
                    && let Some(bytes) = self.setup.reported_partition_bytes
                {
                    loads.partitions.iter_mut().for_each(|it| it.state_bytes = bytes);
                }
                if let FromWorker::WorkerFault(_, fault) = &message {
                    self.count_worker_fault(fault);
                }
                if let Some((id, true)) = self.worker(pid).session {
                    self.send(pid, id, &message);
                }
            }
            Action::HangUp => self.hang_up(pid, REDIAL),
            Action::Send(address, frame) => self.send_frame(pid, address, frame),
            Action::Yield(assignment) => self.later(pid, 10, move |world| {
                world.tell_worker(pid, |engine| engine.on_turn(assignment))
            }),
            Action::Redial(address) => {
                self.worker(pid)
                    .links
                    .remove(&address)
                    .into_iter()
                    .for_each(|id| self.abort(pid, id));
            }
            Action::Trim(_) => {}
            Action::Prefault(work) => work.run(),
            Action::Save { assignment, write, data } => {
                self.worker(pid).save = Some(self.save_shard(pid, assignment, write, &data));
            }
            Action::Restore(assignment, reads) => {
                self.count("a worker reads a checkpoint");
                self.moments.push(Moment::Restoring(pid));
                self.worker(pid).restore = Some(self.restore_packs(pid, assignment, reads));
            }
            Action::Vacate { keep_saving } => {
                let worker = self.worker(pid);
                worker.restore = None;
                worker.save.take_if(|_| !keep_saving);
                std::mem::take(&mut worker.links).into_values().for_each(|id| self.abort(pid, id));
            }
        }
    }

    fn count_worker_fault(&mut self, fault: &WorkerFault) {
        match fault {
            WorkerFault::LinkBroken(_) => self.count("a worker reports a broken link"),
            WorkerFault::Unreadable(_) => self.count("a worker cannot read a pack"),
            WorkerFault::NotSaved(..) => self.count("a worker cannot save a shard"),
            // A rollback would hide it, but no fault should ever cause it.
            WorkerFault::Inconsistent(why) => self.complain(format!("a worker stopped: {why}")),
            WorkerFault::Failed(_) => {}
        }
    }

    /// Ends the session, if there is one, and starts another after `delay`.
    fn hang_up(&mut self, pid: Pid, delay: Micros) {
        self.worker(pid).session.take().into_iter().for_each(|(id, _)| self.abort(pid, id));
        self.later(pid, delay, move |world| {
            let worker = world.worker(pid);
            if let Some(leader) = worker.leader.filter(|_| worker.session.is_none()) {
                world.worker(pid).session = Some((world.dial(pid, leader, Service::Worker), false));
            }
        });
    }
}
