//! A worker's logic: its assignment, its session with the leader, and the run in that assignment.

mod atomic;
mod board;
mod context;
mod core;
mod frame;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod ghosts;
mod inbox;
mod kernel_history;
mod load;
mod lock;
mod partition;
mod partition_times;
mod pool;
mod residents;
mod run;
mod signals;
mod spares;
mod splitting;
mod tape;
mod task_kind;
mod testing;
mod transfer;
mod values;
mod waiting_room;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_model::{Buffer, FieldId, KernelLoader, PartitionId};
use stencil_protocol::worker::{
    FromWorker, Hello, Join, PackRead, ProbeReply, SavedField, ShardWrite, ToWorker, WorkerFault,
    WorkerInfo,
};
use stencil_protocol::{Assignment, CheckpointId, JobId, PackId, Position, Term};

pub(crate) use self::board::{Board, Reach};
pub use self::core::Core;
use self::frame::Payload;
use self::kernel_history::EarlierAttempts;
pub(crate) use self::lock::lock;
pub(crate) use self::residents::Network;
use self::run::{Clock, Run};
pub(crate) use self::signals::Status;
pub use self::task_kind::TaskKind;
use self::transfer::Budget;
use self::waiting_room::WaitingRoom;

/// A shard's fields as they were at a checkpoint. A kernel that writes one gets a copy first.
pub type ShardData = Vec<(FieldId, Vec<(PartitionId, Arc<Buffer>)>)>;

/// The fields that were read from a checkpoint, or else a pack that could not be read.
pub type PacksRead = Result<Vec<SavedField>, PackId>;

/// What the engine needs done. Actions of one kind must be carried out in order.
#[derive(Debug)]
pub enum Action {
    /// Send this to the leader, on the session that the latest [`Engine::hello`] began.
    Tell(FromWorker),
    /// End that session and start another.
    HangUp,
    /// Send this frame to the worker at this address.
    Send(SocketAddr, Vec<u8>),
    /// Close the link to this address, if there is one. The next frame opens another.
    Redial(SocketAddr),
    /// Free the memory that the link to this address keeps from frames that have arrived.
    Trim(SocketAddr),
    /// Run this on a thread that runs no tasks.
    Prefault(spares::Prefault),
    /// Write a shard, and call [`Engine::on_not_saved`] if that fails.
    Save {
        /// Whose shard it is.
        assignment: Assignment,
        /// Where to write it.
        write: ShardWrite,
        /// Its contents.
        data: ShardData,
    },
    /// Read these packs, then call [`Engine::on_restored`].
    Restore(Assignment, Vec<PackRead>),
    /// Let other events in, then call [`Engine::on_turn`].
    Yield(Assignment),
    /// The assignment is gone: close every link, and stop restoring.
    Vacate {
        /// Whether the job may still want the shards being written. If not, stop that too.
        keep_saving: bool,
    },
}

/// How often one call may let the run move on while partitions walk without finding a task.
const WALKS_MAX: u32 = 32;

/// A worker's state machine.
///
/// Feed it events with the `on_*` methods. Then take its [`Action`]s with [`Self::poll`], and give
/// each idle core a task with [`Self::start`]. A task is run by [`Core::execute`], during which the
/// engine is free for other calls, and is handed back with [`Self::finish`].
///
/// Those two calls serve a caller with one thread. Threads take and return tasks at the board instead,
/// which they share, and come to the engine only with news.
pub struct Engine {
    info: WorkerInfo,
    loader: Arc<dyn KernelLoader>,
    /// The current job's own loader, which is kept across its rollbacks.
    job_loader: Option<(stencil_protocol::JobId, Arc<dyn KernelLoader>)>,
    /// The highest term of any leader so far.
    term: Term,
    /// Whether the current session has been welcomed. Until then the engine neither sends the leader
    /// anything nor obeys it.
    welcomed: bool,
    run: Option<Box<Run>>,
    /// The job whose native code this process has been given.
    dedicated_to: Option<JobId>,
    /// The assignment that it was told to leave, until its last task has ended.
    leaving: Option<Assignment>,
    board: Arc<Board>,
    /// How many runs it has begun.
    runs: u64,
    /// The frames that have come plus the tasks of earlier runs that have ended. With those of this
    /// run, it is how a probe sees progress.
    deeds: u64,
    earlier: EarlierAttempts,
    waiting_room: WaitingRoom,
    move_budget: Budget,
    /// Advice for the next grant. It may come before the order to join.
    sources: Vec<(Assignment, Position, Vec<PackRead>)>,
    clock: Clock,
    actions: VecDeque<Action>,
}

impl Engine {
    /// A worker with no assignment.
    pub fn new(info: WorkerInfo, loader: Arc<dyn KernelLoader>) -> Self {
        let start = Instant::now();
        Self {
            board: Arc::new(Board::new(info.cores.max(1) as usize)),
            info,
            loader,
            job_loader: None,
            term: Term::default(),
            welcomed: false,
            run: None,
            dedicated_to: None,
            leaving: None,
            runs: 0,
            deeds: 0,
            earlier: EarlierAttempts::default(),
            waiting_room: WaitingRoom::default(),
            move_budget: Budget::default(),
            sources: Vec::new(),
            clock: Arc::new(move || start.elapsed()),
            actions: VecDeque::new(),
        }
    }

    /// Begins a session with a controller, and returns its first message.
    pub fn hello(&mut self) -> FromWorker {
        self.welcomed = false;
        self.actions.retain(|action| !matches!(action, Action::HangUp));
        FromWorker::Hello(Box::new(Hello {
            worker: self.info.clone(),
            builtins: self.loader.builtins(),
            dedicated_to: self.dedicated_to,
            assigned: self.run.as_ref().map(|run| (run.assignment(), run.granted())),
            leaving: self.leaving,
            round_trip_us: 0,
        }))
    }

    /// Takes a message of the current session.
    pub fn on_leader(&mut self, message: ToWorker) {
        match message {
            ToWorker::Welcome(term) if term >= self.term => self.on_welcome(term),
            ToWorker::Welcome(_) | ToWorker::NotLeader(_) => {
                self.welcomed = false;
                self.actions.push_back(Action::HangUp);
            }
            _ if !self.welcomed => {}
            ToWorker::Join(join) => self.on_join(*join),
            ToWorker::Sources(to, Some(at), reads) => self.sources.push((to, at, reads)),
            ToWorker::Sources(to, None, reads) => self.in_assignment(to, |it| it.read_ahead(reads)),
            ToWorker::Grant(grant) => {
                for (to, position, reads) in std::mem::take(&mut self.sources) {
                    self.in_assignment(to, |run| run.on_sources(position, reads));
                }
                if grant.entries.iter().any(|entry| entry.order.declares_native_kernel()) {
                    self.dedicated_to = Some(grant.assignment.job);
                }
                self.in_assignment(grant.assignment, |run| run.on_grant(grant));
            }
            ToWorker::Relay(grant) => {
                self.in_assignment(grant.assignment, |run| run.on_relayed_grant(grant))
            }
            ToWorker::Leave(assignment) => self.on_leave(assignment),
            ToWorker::Forget(jobs) => jobs.iter().for_each(|it| self.loader.forget(it.0)),
            ToWorker::Trace { .. } | ToWorker::TestLink { .. } | ToWorker::IsCurrent(_) => {}
            ToWorker::Measure(assignment, most) => {
                self.in_assignment(assignment, |run| run.tell_loads(most as usize))
            }
            ToWorker::Explain(assignment) => {
                self.catch_up();
                self.in_assignment(assignment, Run::tell_waits)
            }
            ToWorker::Pull(assignment, position) => {
                self.in_assignment(assignment, |run| run.on_pull(position))
            }
            ToWorker::Recall(assignment, orders) => {
                self.in_assignment(assignment, |run| run.on_recall(orders))
            }
            ToWorker::Ping => self.actions.push_back(Action::Tell(FromWorker::Pong)),
            ToWorker::Probe(assignment) => self.tell_probe_reply(assignment),
        }
    }

    /// Takes a frame from another worker. Its payload may come apart from it, as an `attachment`,
    /// which the engine may then swap for a spare buffer.
    pub fn on_peer(&mut self, frame: &[u8], attachment: Option<&mut Buffer>) {
        self.deeds += 1;
        let Some((header, rest)) = frame::decode(frame) else {
            return tracing::warn!("dropped a frame from a peer that could not be decoded");
        };
        let payload = attachment.map_or(Payload::Inline(rest), Payload::Attached);
        match self.find_run(|run| run.assignment() == header.to) {
            Some(run) => run.on_peer(header, payload),
            None => self.waiting_room.keep(header.to, &frame::join(&header, &payload)),
        }
    }

    /// Learns that frames sent to `address` may have been lost.
    pub fn on_link_broken(&mut self, address: SocketAddr) {
        if let Some(run) = &mut self.run {
            run.on_link_broken(address);
        }
    }

    /// Takes the outcome of an [`Action::Restore`].
    pub fn on_restored(&mut self, assignment: Assignment, read: PacksRead) {
        self.in_assignment(assignment, |run| run.on_restored(read));
    }

    /// Goes on after an [`Action::Yield`].
    pub fn on_turn(&mut self, assignment: Assignment) {
        self.in_assignment(assignment, Run::on_turn);
        self.catch_up();
    }

    /// Learns that an [`Action::Save`] failed.
    pub fn on_not_saved(&mut self, assignment: Assignment, checkpoint: CheckpointId, why: String) {
        let fault = WorkerFault::NotSaved(checkpoint, why);
        self.actions.push_back(Action::Tell(FromWorker::WorkerFault(assignment, fault)));
    }

    /// Takes the steps that need no task, which are otherwise left to the cores. Call it now and then,
    /// since they may all be inside long tasks.
    pub fn catch_up(&mut self) {
        let Some(run) = &mut self.run else { return };
        let has_settled = (0..WALKS_MAX).any(|_| {
            self.board.walk_woken();
            let version = self.board.signals.version();
            run.advance();
            version == self.board.signals.version()
        });
        if !has_settled {
            self.board.walk_woken();
            run.yield_turn();
        }
        run.collect(false);
    }

    pub(crate) fn board(&self) -> &Arc<Board> {
        &self.board
    }

    /// Does what cores have left for it on the board.
    pub(crate) fn on_news(&mut self) {
        self.run.iter_mut().for_each(|run| run.advance());
    }

    /// The task began before a rollback. All that it wrote is in the core, and is dropped.
    pub(crate) fn on_abandoned_task_ended(&mut self, core: &mut Core) {
        self.deeds += 1;
        self.earlier.on_ended(core);
        core.reset();
        self.tell_if_left();
    }

    /// Whether its job has other workers.
    pub(crate) fn has_peers(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.has_peers())
    }

    /// The next thing to be done.
    pub fn poll(&mut self) -> Option<Action> {
        loop {
            let action = self.actions.pop_front().or_else(|| self.run.as_mut()?.poll())?;
            if self.welcomed || !matches!(action, Action::Tell(_)) {
                return Some(action);
            }
        }
    }

    /// The assignment, if the worker has one.
    pub fn assignment(&self) -> Option<Assignment> {
        self.run.as_ref().map(|run| run.assignment())
    }

    /// `None` if nothing is granted. Otherwise the rank that the hindmost partition waits for: this
    /// one if its own tasks hold it up, and none if all do, as for a reduction's total.
    pub fn awaited(&self) -> Option<Option<stencil_protocol::RankId>> {
        self.run.as_ref()?.awaited()
    }

    /// How many residents are computing, if the worker has run any.
    pub fn computing_residents(&self) -> Option<usize> {
        Some(self.run.as_ref()?.computing_residents()?.len())
    }

    fn find_run(&mut self, is_it: impl Fn(&Run) -> bool) -> Option<&mut Run> {
        self.run.as_deref_mut().filter(|run| is_it(run))
    }

    fn in_assignment(&mut self, assignment: Assignment, act: impl FnOnce(&mut Run)) {
        match self.find_run(|run| run.assignment() == assignment) {
            Some(run) => act(run),
            None => tracing::debug!(?assignment, "ignored a message for another assignment"),
        }
    }

    fn tell_probe_reply(&mut self, assignment: Assignment) {
        self.catch_up();
        let deeds = self.deeds + self.run.as_mut().map_or(0, |run| run.collect(false));
        let is_busy = self.run.as_deref().is_some_and(Run::is_busy);
        let own = self.run.as_deref().filter(|run| run.assignment() == assignment);
        let waits = own.map(Run::waits).unwrap_or_default();
        let (mut running, mut kernels) =
            own.map(|run| (run.running_tasks(), run.kernel_history())).unwrap_or_default();
        running.extend(self.earlier.tasks(assignment.job));
        kernels.extend(self.earlier.kernels(assignment.job));
        let wait = waits.into_iter().next();
        let probe_reply =
            Box::new(ProbeReply { is_busy, deeds, unsent_bytes: 0, wait, running, kernels });
        self.actions.push_back(Action::Tell(FromWorker::ProbeReply(assignment, probe_reply)));
    }

    fn on_welcome(&mut self, term: Term) {
        (self.term, self.welcomed) = (term, true);
        self.tell_if_left();
        if let Some(run) = &mut self.run {
            run.repeat_to_new_leader();
        }
    }

    /// The leader waits for an answer even if the order to join was lost.
    fn on_leave(&mut self, assignment: Assignment) {
        if self.assignment() == Some(assignment) {
            self.vacate();
            self.job_loader.take().inspect(|(_, loader)| loader.close());
        }
        self.leaving = Some(assignment);
        self.tell_if_left();
    }

    fn tell_if_left(&mut self) {
        let left = self.leaving.take_if(|_| self.welcomed && !self.board.has_abandoned_tasks());
        self.actions.extend(left.map(|assignment| Action::Tell(FromWorker::Left(assignment))));
    }

    fn on_join(&mut self, join: Join) {
        let assignment = join.assignment;
        if self.assignment().is_some_and(|held| held.job == assignment.job && held >= assignment) {
            return;
        }
        self.vacate();
        if join.schema.has_native_kernels() {
            self.dedicated_to = Some(assignment.job);
        }
        self.runs += 1;
        self.job_loader
            .take_if(|(job, loader)| {
                *job != assignment.job || !loader.survives_rollback(assignment.attempt.0)
            })
            .inspect(|(_, loader)| loader.close());
        let fresh =
            || (assignment.job, self.loader.for_job().unwrap_or_else(|| self.loader.clone()));
        let mut loader = self.job_loader.get_or_insert_with(fresh).1.clone();
        loader.begin_attempt(assignment.attempt.0, join.published_until, join.umask.as_ref());
        loader.protect_from_set_up(&join.exported_results);
        if let Some(debugging) = join.debugging.clone() {
            loader = Arc::new(stencil_kernels::debug::DebugLoader { inner: loader, debugging });
        }
        let (board, clock) = (self.board.clone(), self.clock.clone());
        let mut run = Box::new(Run::new(join, self.runs, board, self.move_budget, loader, clock));
        for frame in self.waiting_room.admit(assignment) {
            if let Some((header, payload)) = frame::decode(&frame) {
                run.on_peer(header, Payload::Inline(payload));
            }
        }
        self.run = Some(run);
    }

    fn vacate(&mut self) {
        let Some(mut run) = self.run.take() else { return };
        self.deeds += run.collect(true);
        self.earlier.add(run.assignment(), run.running_tasks(), run.kernel_history());
        self.actions.extend(std::iter::from_fn(|| run.poll()));
        self.board.clear();
        self.actions.push_back(Action::Vacate { keep_saving: run.has_left() });
    }
}
