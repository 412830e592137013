//! A driver's session: its statements in, and its job's progress out.

use std::collections::VecDeque;

use stencil_model::{Failure, Statement, StatementId, ValueId};
use stencil_protocol::client::{
    FromDriver, Opened, Progress, RUN_AHEAD_MAX, Refusal, Reply, RetryKey, ToDriver,
};

use super::fetch::Fetching;
use super::notices::Topic;
use crate::leader::checkpoint::record::Reading;
use crate::leader::{JobCoordinator, Leader, Proposal, Scene};
use crate::state::{Fetch, Job, JobOp};
use crate::{Action, ConnId, State, TICK_MS};
use stencil_protocol::encoded_len;

/// Reading stops while this much of a driver's input is not yet logged, or not yet committed.
const UNLOGGED_BYTES_MAX: usize = 32 << 20;
const UNCOMMITTED_BYTES_MAX: u64 = 256 << 20;
/// It also stops once this much awaits a checkpoint.
const HISTORY_BYTES_MAX: u64 = 1 << 30;
/// And once this much of the record is in the controllers, and not yet in the stores.
const UNSTORED_RECORD_BYTES_MAX: u64 = 64 << 20;
const VALUES_PER_MESSAGE: usize = 1 << 16;

/// One connection from a job's driver.
pub struct Session {
    pub conn: ConnId,
    pub key: RetryKey,
    pub fetch: Option<Fetching>,
    pub reading: Option<Reading>,
    /// The value for which the driver last said that it waits.
    pub awaited: Option<ValueId>,
    /// The next value to send. Nothing is sent before the driver says.
    watch: Option<ValueId>,
    /// Statements to propose together at the next poll, and the id of the first.
    issued: (StatementId, Vec<Statement>),
    /// Proposed statements, with their size.
    unlogged: VecDeque<(Proposal, usize)>,
    /// What was last sent: how many statements were accepted and committed, and the cores.
    told: Option<(StatementId, StatementId, u32)>,
    told_ms: u64,
    told_resources: bool,
    told_end: bool,
    throttled: bool,
}

impl Leader {
    pub fn on_driver(&mut self, state: &State, conn: ConnId, message: FromDriver) {
        self.unsettled = true;
        let taken = self.drivers.get(&conn).copied().and_then(|id| {
            self.coordinate(state, id, |job, scene| job.on_driver(scene, conn, message))
        });
        if taken != Some(true) {
            self.hang_up(state, conn);
        }
    }
}

impl JobCoordinator {
    /// Makes this connection the driver's, in place of any other.
    pub fn attach_driver(&mut self, scene: &mut Scene, conn: ConnId, key: RetryKey) {
        self.dismiss_replaced_driver(scene);
        self.driver.take().into_iter().for_each(|earlier| scene.out.close(earlier.conn));
        self.notices.repeat_all();
        self.driver = Some(Session {
            conn,
            key,
            fetch: None,
            reading: None,
            awaited: None,
            watch: None,
            issued: Default::default(),
            unlogged: VecDeque::new(),
            told: None,
            told_ms: 0,
            told_resources: false,
            told_end: false,
            throttled: false,
        });
        let (job, builtins) = (scene.job, scene.registry.builtins.clone());
        let opened = Opened {
            job: job.id,
            past: job.past().into(),
            builtins,
            auto_tiles: job.history.head_structure.schema().auto_tiles().map(<[_]>::to_vec),
            timeouts: scene.timeouts,
        };
        scene.out.reply(conn, Reply::Opened(opened));
    }

    pub fn dismiss_driver(&mut self, scene: &mut Scene, last_word: ToDriver) {
        if let Some(session) = self.driver.take() {
            scene.out.tell_driver(session.conn, last_word);
            scene.out.close(session.conn);
        }
    }

    /// Whether the driver must wait for a checkpoint to shorten the history. A job that has never
    /// saved one, and whose few machines cannot even store a provisional one, would wait for ever.
    fn is_history_full(&self, job: &Job) -> bool {
        job.history.bytes() > HISTORY_BYTES_MAX
            && (job.replicated_checkpoint().is_some() || !self.checkpoints.are_hopeless())
    }

    /// What it sent before it hung up is still logged.
    pub fn on_driver_closed(&mut self, scene: &mut Scene, conn: ConnId) {
        if self.driver.as_ref().is_some_and(|session| session.conn == conn) {
            self.log_statements(scene);
        }
    }

    pub fn log_statements(&mut self, scene: &mut Scene) {
        let is_history_full = self.is_history_full(scene.job);
        self.dismiss_replaced_driver(scene);
        let (Some(session), job) = (&mut self.driver, scene.job) else { return };
        while session.unlogged.pop_front_if(|issue| scene.out.is_applied(issue.0)).is_some() {}
        let (first, statements) = std::mem::take(&mut session.issued);
        if !statements.is_empty() && job.outcome.is_none() {
            let bytes = encoded_len(&statements);
            let issue = JobOp::Issue { key: session.key, first, statements };
            session.unlogged.push_back((scene.out.propose_for_job(job, issue), bytes));
        }
        let head = job.history.head;
        let record = &job.history.record;
        let unstored = head.record.saturating_sub(record.stored_pages() * record.page_bytes());
        let full = session.unlogged.iter().map(|issue| issue.1).sum::<usize>() > UNLOGGED_BYTES_MAX
            || is_history_full
            // A driver that is catching up adds nothing, and must be heard asking for the record.
            || (unstored > UNSTORED_RECORD_BYTES_MAX && !job.is_driver_catching_up())
            || head.bytes - job.committed.bytes > UNCOMMITTED_BYTES_MAX
            || head.statement.0 - job.committed.statement.0 > 2 * RUN_AHEAD_MAX;
        let full = full && job.outcome.is_none();
        if full {
            // Its heartbeats are not being read.
            self.driver_absence.on_heard(scene.now_ms);
        }
        if std::mem::replace(&mut session.throttled, full) != full {
            scene.out.actions.push_back(Action::Throttle(session.conn, full));
        }
    }

    pub fn reconcile_record(&mut self, scene: &mut Scene) {
        self.archiver.poll(scene);
        if self.has_heard_all(scene) {
            self.page_repair.poll(scene, self.driver.as_ref().map(|session| session.conn));
        }
        let reading = self.driver.as_mut().map(|session| &mut session.reading);
        let is_stuck = reading.is_some_and(|reading| {
            reading.take_if(|reading| reading.poll(scene));
            reading.as_ref().is_some_and(|reading| reading.is_stuck(scene))
        });
        if is_stuck && scene.job.outcome.is_some() {
            // The pages of a job that has ended are deleted as soon as its driver is not connected.
            let refusal = Refusal::Ended(scene.job.spec.name.clone());
            return self.dismiss_driver(scene, ToDriver::Refused(refusal));
        }
        let missing = "the driver waits for a part of the job's record that no connected machine \
                       has; bring back the machines that are away. If their disks are lost, this job \
                       cannot be continued: resume from an export that was made before, or start again";
        let late = "the machines' disks do not take the job's record, and the driver will be held \
                    back until they do; free some space, or declare the driver's state so that old \
                    fetches need not be kept";
        let text = is_stuck.then_some(missing).or(self.archiver.is_late().then_some(late));
        self.notices.set(Topic::Record, text);
    }

    pub fn report_progress(&mut self, scene: &mut Scene) {
        let job = scene.job;
        let unsaved = job.why_not_saved().or(self.checkpoints.why_impossible());
        self.notices.set(Topic::Checkpoints, unsaved);
        // It stands from the first hold on, so that a driver hears it once.
        if let Some(hold) = self.checkpoints.why_held(job) {
            self.notices.set(Topic::Cap, Some(&hold));
        }
        if job.exports.is_importing {
            let text = "the job waits for its export's record to be read onto three machines";
            self.notices.set(Topic::Workers, Some(text));
        }
        let overfull = "the driver is held back until a checkpoint is saved, since the controllers \
                        hold 1 GiB of its statements";
        self.notices.set(Topic::History, self.is_history_full(job).then_some(overfull));
        let Some(session) = &mut self.driver else { return };
        let Some(next_value) = &mut session.watch else { return };
        for text in self.notices.take_unheard() {
            scene.out.tell_driver(session.conn, ToDriver::Notice(text));
        }
        if !session.told_resources && job.allocation.staying().next().is_some() {
            session.told_resources = true;
            let resources =
                scene.registry.resources(job.allocation.staying().map(|(_, worker)| worker));
            scene.out.tell_driver(session.conn, ToDriver::Resources(resources));
        }
        let news = (job.history.head.statement, job.committed.statement, job.allocation.cores);
        let mut due = session.told.replace(news) != Some(news)
            || scene.now_ms >= session.told_ms + scene.timeouts.heartbeat_ms() - TICK_MS;
        while due {
            let values = job.history.values.iter_from(next_value.0).take(VALUES_PER_MESSAGE);
            let (first_value, values) = (*next_value, values.copied().collect::<Vec<_>>());
            next_value.0 += values.len() as u64;
            (due, session.told_ms) = (values.len() == VALUES_PER_MESSAGE, scene.now_ms);
            let ((accepted, committed, cores), iterations) = (news, job.committed.iteration);
            // A statement counts as committed only once the driver has its values.
            let committed = if due { StatementId(0) } else { committed };
            let progress = Progress { accepted, committed, iterations, first_value, values, cores };
            scene.out.tell_driver(session.conn, ToDriver::Progress(progress));
        }
        if let Some(outcome) = &job.outcome
            && !std::mem::replace(&mut session.told_end, true)
        {
            if let Some(shelved) = scene.state.shelved(job.id) {
                let (name, iteration) = (&job.spec.name, shelved.history.base.iteration);
                let text = format!(
                    "the checkpoint of iteration {iteration} is kept: to go on from it, run \
                     `stencil retry {name}` and then the driver; `stencil export {name} DIR` writes it \
                     to a folder, and `stencil cancel {name}` frees it"
                );
                scene.out.tell_driver(session.conn, ToDriver::Notice(text));
            }
            scene.out.tell_driver(session.conn, ToDriver::Ended(outcome.clone()));
        }
    }

    /// Returns false if the connection is not the driver's.
    fn on_driver(&mut self, scene: &mut Scene, conn: ConnId, message: FromDriver) -> bool {
        self.dismiss_replaced_driver(scene);
        let Some(session) = self.driver.as_mut().filter(|session| session.conn == conn) else {
            return false;
        };
        self.driver_absence.on_heard(scene.now_ms);
        match message {
            FromDriver::Heartbeat { expected } => self.expected_iterations = expected,
            FromDriver::Await { value } => session.awaited = Some(value),
            FromDriver::Watch(value) => (session.watch, session.told) = (Some(value), None),
            FromDriver::Issue(first, mut statements) => {
                let (start, waiting) = &mut session.issued;
                if start.0.checked_add(waiting.len() as u64) == Some(first.0) {
                    waiting.append(&mut statements);
                } else {
                    self.log_statements(scene);
                    self.driver
                        .iter_mut()
                        .for_each(|s| s.issued = (first, std::mem::take(&mut statements)));
                }
            }
            FromDriver::Fetch { after, field, partitions } => {
                session.fetch = Some(Fetching::new(Fetch { after, field, partitions }));
            }
            FromDriver::Taken(parts) => session.fetch.iter_mut().for_each(|f| f.on_taken(parts)),
            FromDriver::ReadRecord(offset) => {
                session.reading = Some(Reading::new(conn, offset, scene.now_ms));
            }
            FromDriver::Page { number, bytes } => {
                self.page_repair.on_copy(scene.job, number, bytes)
            }
            FromDriver::Fail(why) => {
                self.log_statements(scene);
                let failure = Failure::Driver(crate::leader::limits::shorten(why));
                scene.out.propose_for_job(scene.job, JobOp::Fail(failure));
            }
            FromDriver::AskTraffic => {
                let traffic = self.traffic(scene.job, scene.out);
                scene.out.tell_driver(conn, ToDriver::Traffic(traffic));
            }
        }
        true
    }

    fn dismiss_replaced_driver(&mut self, scene: &mut Scene) {
        if self.driver.as_ref().is_some_and(|session| !scene.job.is_driven_by(session.key)) {
            self.hosting.displaced = true;
            let refusal = Refusal::Replaced(scene.job.spec.name.clone());
            self.dismiss_driver(scene, ToDriver::Refused(refusal));
        }
    }
}
