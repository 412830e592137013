//! What a node decides, with no I/O and no clock.

mod drivers;
mod prints;
mod search;
#[cfg(test)]
mod tests;
mod workers;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use stencil_model::id_type;
use stencil_protocol::account::Sample;
use stencil_protocol::node::{
    DriverEnd, DriverStart, FromNode, Hello, Printer, StoreOrder, ToNode, WorkerEnd, WorkerProcess,
};
use stencil_protocol::{ConfirmationId, Incarnation, JobId, PackId, Term, Timeouts};

use drivers::Drivers;
use prints::Prints;
use search::Search;
use workers::Workers;

/// How often [`Node::on_tick`] should be called.
pub const TICK_MS: u64 = 50;
/// How many reports of ended processes are kept for the next leader.
const UNSENT_MAX: usize = 256;
/// A node that has been told to stop does so after this long, even if its drain is unfinished.
const LEAVING_MS_MAX: u64 = 120_000;

id_type! {
    /// One connection to a controller. Never reused.
    CallId(u64)
}

/// What a node tells a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Directive {
    /// Connect to the leader, at this address.
    Leader(String),
    /// Show that you are alive.
    Ping,
}

/// What a node wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Action {
    /// Connect to this controller, then call [`Node::on_connected`] or [`Node::on_closed`].
    Dial(CallId, String),
    /// Send [`Node::hello`], with the packs that the store holds now.
    Greet(CallId),
    /// Send a message.
    Send(CallId, FromNode),
    /// Close the connection, or stop dialling. No further event is needed.
    HangUp(CallId),
    /// Start the worker with this index. Call [`Node::on_worker_started`] if that works, and
    /// [`Node::on_worker_ended`] in the end either way.
    StartWorker(u32, Incarnation),
    /// Pass an order to the worker with this index.
    TellWorker(u32, Directive),
    /// This worker is late to answer. If it only waits for a core, answer in its place.
    InspectWorker(u32),
    /// Kill this worker.
    KillWorker(u32),
    /// Pass an order to the store.
    Store(StoreOrder),
    /// Run the driver of the job with this id and name, and call [`Node::on_driver_ended`] in the end.
    StartDriver(DriverStart),
    /// Kill this job's driver, and do not report its end.
    StopDriver(JobId),
    /// End this process, and with it the workers and drivers.
    Stop,
}

type Actions = VecDeque<Action>;

/// A node's state. Give it events through the `on_` methods, and drain [`Node::poll`] after each.
pub struct Node {
    /// Who it is. The lists in it are filled in for each session.
    hello: Hello,
    /// The defaults, until a leader has told this node the cluster's.
    timeouts: Timeouts,
    /// The time of the last tick, as given.
    ticked_ms: Option<u64>,
    /// Time that the node has been awake. A pause of its own adds almost nothing, so when it
    /// wakes it blames nobody for the silence.
    now_ms: u64,
    heartbeat_due_ms: u64,
    /// When it was told to stop.
    leaving_since_ms: Option<u64>,
    /// When a leader last spoke.
    led_ms: u64,
    search: Search,
    workers: Workers,
    drivers: Drivers,
    unsent: VecDeque<FromNode>,
    prints: Prints,
    /// They go in place of the next heartbeat.
    samples: Vec<Sample>,
    /// The confirmations for which the store is looking for its files. The store knows them by this
    /// node's own numbers, since two leaders may use the same id.
    confirmations: BTreeMap<ConfirmationId, (CallId, ConfirmationId)>,
    last_check: ConfirmationId,
    actions: Actions,
}

impl Node {
    /// A node that will keep so many workers running, from its first tick on. Their incarnations
    /// count up from that in `hello`, which must therefore be random.
    pub fn new(hello: Hello, controllers: &[String], workers: u32) -> Self {
        Self {
            timeouts: Timeouts::default(),
            ticked_ms: None,
            now_ms: 0,
            heartbeat_due_ms: 0,
            leaving_since_ms: None,
            led_ms: 0,
            search: Search::new(controllers),
            workers: Workers::new(workers, hello.incarnation),
            drivers: Drivers::default(),
            unsent: VecDeque::new(),
            prints: Prints::default(),
            samples: Vec::new(),
            confirmations: BTreeMap::new(),
            last_check: ConfirmationId(0),
            actions: Actions::new(),
            hello,
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The first message of a session, for [`Action::Greet`].
    pub fn hello(&self, packs: Vec<(PackId, u64)>) -> FromNode {
        let (workers, drivers) = (self.workers.list(), self.drivers.list());
        let is_leaving = self.leaving_since_ms.is_some();
        FromNode::Hello(Box::new(Hello {
            workers,
            packs,
            drivers,
            is_leaving,
            ..self.hello.clone()
        }))
    }

    /// The addresses at which it would look for a leader.
    pub fn controllers(&self) -> Vec<String> {
        self.search.addresses()
    }

    /// Time has passed, on any monotonic clock.
    pub fn on_tick(&mut self, time_ms: u64) {
        let before = self.ticked_ms.replace(time_ms).unwrap_or(time_ms);
        self.now_ms += time_ms.saturating_sub(before).min(self.timeouts.heartbeat_ms());
        if self.now_ms >= self.heartbeat_due_ms {
            // Half a tick early, so that jitter does not round it up to the tick after.
            self.heartbeat_due_ms = self.now_ms + self.timeouts.heartbeat_ms() - TICK_MS / 2;
            let samples = Some(std::mem::take(&mut self.samples)).filter(|it| !it.is_empty());
            self.broadcast(&samples.map_or(FromNode::Heartbeat, FromNode::Samples));
        }
        for (process, how) in self.workers.tick(self.now_ms, self.timeouts, &mut self.actions) {
            self.report_worker(process, WorkerEnd { how, ..WorkerEnd::default() });
        }
        self.search.tick(self.now_ms, &mut self.actions);
        if self.search.is_searching(self.now_ms) {
            self.drivers.note_outage();
        }
        // With no controller left, the whole cluster is probably stopping. A node that has never had
        // a leader has no work to hand over.
        let is_unled = self.now_ms >= self.led_ms + self.timeouts.failure_ms()
            && (self.search.are_all_gone() || self.search.term() == Term::default());
        if self.leaving_since_ms.is_some_and(|ms| is_unled || self.now_ms >= ms + LEAVING_MS_MAX) {
            tracing::warn!(is_unled, "the node stops before its drain has ended");
            self.actions.push_back(Action::Stop);
        }
    }

    /// It has been told to stop. It first has the leader drain its machine.
    pub fn on_notice(&mut self) {
        self.leaving_since_ms.get_or_insert(self.now_ms);
        self.broadcast(&FromNode::Leaving);
    }

    /// A dial succeeded.
    pub fn on_connected(&mut self, call: CallId) {
        self.search.on_connected(call, self.now_ms, &mut self.actions);
    }

    /// A dial failed, or a connection broke.
    pub fn on_closed(&mut self, call: CallId) {
        self.search.on_closed(call, self.now_ms);
        self.search.tick(self.now_ms, &mut self.actions);
    }

    /// A controller sent this.
    pub fn on_message(&mut self, call: CallId, message: ToNode) {
        let (now, actions) = (self.now_ms, &mut self.actions);
        let from_leader = self.search.hear(call, now);
        match message {
            ToNode::NotLeader(hint) => self.search.on_not_leader(call, hint, now, actions),
            ToNode::Elected(address) => self.search.take_hint(address, now, actions),
            ToNode::Rejected(why) => self.search.on_rejected(call, &why, now, actions),
            ToNode::Welcome(term, timeouts) => {
                let is_another_log = term < self.search.term();
                if let Some(address) = self.search.on_welcome(call, term, timeouts, now, actions) {
                    (self.timeouts, self.led_ms) = (timeouts, now);
                    if is_another_log {
                        // Workers remember the terms and the jobs of the log before.
                        while self.workers.kill(|_| true, actions).is_some() {}
                        self.unsent = [FromNode::Workers(self.workers.list())].into();
                        self.prints.forget();
                        self.drivers.successes.clear();
                    }
                    actions.extend(self.prints.untaken().map(|lines| Action::Send(call, lines)));
                    actions.extend(self.unsent.drain(..).map(|report| Action::Send(call, report)));
                    let tell = |job: &JobId| Action::Send(call, FromNode::DriverSucceeded(*job));
                    actions.extend(self.drivers.successes.iter().map(tell));
                    self.workers.follow(address, actions);
                }
            }
            // Only the leader of the highest term seen gives orders.
            _ if !from_leader => {}
            ToNode::Heartbeat(extra) => (self.led_ms, self.search.extra_ms) = (now, extra.into()),
            ToNode::MayStop => actions.extend(self.leaving_since_ms.map(|_| Action::Stop)),
            ToNode::PrintsTaken(number) => self.prints.on_taken(number),
            ToNode::Controllers(addresses) => self.search.learn(&addresses, actions),
            ToNode::KillWorker { incarnation, reason } => {
                self.kill_worker(|worker| worker.incarnation == incarnation, reason);
            }
            ToNode::ReplicaConfirmation(id) => {
                self.last_check = self.last_check.next();
                self.confirmations.insert(self.last_check, (call, id));
                if self.confirmations.len() > UNSENT_MAX {
                    self.confirmations.pop_first();
                }
                actions.push_back(Action::Store(StoreOrder::Confirm(self.last_check)));
            }
            ToNode::Store(order) => actions.push_back(Action::Store(order)),
            ToNode::StartDriver(start) => {
                if self.drivers.start(start.job) {
                    actions.push_back(Action::StartDriver(start));
                }
            }
            ToNode::RestartWorker(incarnation) => {
                // That is no fault, so it is not reported, and the successor starts with no delay.
                self.workers.kill(|worker| worker.incarnation == incarnation, actions);
                self.broadcast(&FromNode::Workers(self.workers.list()));
            }
            ToNode::StopDriver(job) => {
                if self.drivers.stop(job) {
                    actions.push_back(Action::StopDriver(job));
                }
            }
        }
    }

    /// The store has gained, lost or refused a pack, or has looked for its files.
    pub fn on_store(&mut self, news: &FromNode) {
        let FromNode::Present(check) = news else { return self.broadcast(news) };
        if let Some((call, id)) = self.confirmations.remove(check) {
            self.actions.push_back(Action::Send(call, FromNode::Present(id)));
        }
    }

    /// Some of the store's news was lost, so the leader needs the whole list again.
    pub fn on_store_overflow(&mut self) {
        self.search.start_over(self.now_ms, &mut self.actions);
    }

    /// The worker with this index is running as this process.
    pub fn on_worker_started(&mut self, index: u32, pid: u32) {
        self.workers.on_started(index, pid, self.now_ms);
        // The leader should hear of it from the node before it hears from the worker.
        self.broadcast(&FromNode::Workers(self.workers.list()));
        self.workers.tell_leader(index, &mut self.actions);
    }

    /// A worker has said what it did lately.
    pub fn on_sample(&mut self, sample: Sample) {
        self.samples.push(sample);
    }

    /// This worker showed that it is alive.
    pub fn on_worker_answer(&mut self, index: u32) {
        self.workers.on_answer(index, self.now_ms);
    }

    /// A process that this worker started has been stopped, while tasks ran, for this many pings.
    pub fn on_kernel_process_stopped(&mut self, index: u32, pid: u32, pings: u64) {
        let stopped_ms = pings * self.timeouts.worker_ping_ms();
        if stopped_ms >= self.timeouts.failure_ms() {
            let seconds = stopped_ms / 1000;
            let how =
                format!("restarted, since a kernel's process, {pid}, was frozen for {seconds} s");
            self.kill_worker(|worker| worker.index == index, how);
        }
    }

    /// This worker's process is gone.
    pub fn on_worker_ended(&mut self, index: u32, end: WorkerEnd) {
        if let Some(process) = self.workers.on_ended(index, self.now_ms, &mut self.actions) {
            self.report_worker(process, end);
        }
    }

    /// This job's driver is gone.
    pub fn on_driver_ended(&mut self, job: JobId, end: DriverEnd) {
        let Some(end) = self.drivers.on_ended(job, end) else { return };
        self.report(FromNode::DriverEnded(job, end));
        // The leader may be deposed, and its successor may hold a hello that lists this driver.
        // Hearing this late does no harm: a driver that runs is not started twice.
        let is_contested = self.search.leader().is_some() && self.search.greeted().count() > 1;
        if is_contested && self.unsent.len() < UNSENT_MAX {
            self.unsent.push_back(FromNode::DriverEnded(job, DriverEnd::Killed));
        }
    }

    /// A child printed these lines. Each new session is sent them until a leader has taken them.
    pub fn on_printed(&mut self, printer: Printer, text: String) {
        let lines = self.prints.add(printer, text);
        if let Some(call) = self.search.leader() {
            self.actions.push_back(Action::Send(call, lines));
        }
    }

    fn kill_worker(&mut self, is_it: impl Fn(&WorkerProcess) -> bool, how: String) {
        if let Some(process) = self.workers.kill(is_it, &mut self.actions) {
            self.report_worker(process, WorkerEnd { how, ..WorkerEnd::default() });
        }
    }

    fn report_worker(&mut self, process: WorkerProcess, end: WorkerEnd) {
        let WorkerEnd { how, suspects, .. } = &end;
        tracing::warn!(index = process.index, pid = process.pid, how, ?suspects, "a worker ended");
        self.report(FromNode::WorkerEnded(process, end));
        self.broadcast(&FromNode::Workers(self.workers.list()));
    }

    /// Sends what must be heard at most once, now or to the next leader.
    fn report(&mut self, report: FromNode) {
        if let Some(call) = self.search.leader() {
            self.actions.push_back(Action::Send(call, report));
        } else if self.unsent.len() < UNSENT_MAX {
            self.unsent.push_back(report);
        }
    }

    /// Updates every controller that holds a hello, since any of them may turn out to lead.
    fn broadcast(&mut self, update: &FromNode) {
        self.actions.extend(self.search.greeted().map(|call| Action::Send(call, update.clone())));
    }
}
