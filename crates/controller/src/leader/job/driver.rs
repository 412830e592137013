//! A driver's session: its statements in, and its job's progress out.

use std::collections::VecDeque;

use bytes::Bytes;
use stencil_checkpoint::pages::PageReader;
use stencil_model::{Iteration, Statement, StatementId, ValueId};
use stencil_protocol::client::*;
use stencil_protocol::status::ScriptState;
use stencil_protocol::{MachineName, PackId, encoded_len};

use super::driver_absence::DriverAbsence;
use super::fetch::Fetching;
use super::reading::Reading;
use super::{Notices, Ranks, Topic};
use crate::leader::{Clock, Output, Proposal, Registry, Turn, limits};
use crate::state::{Job, JobOp};
use crate::{Action, ConnId, TICK_MS};

/// Reading stops while this much of a driver's input is not yet logged, or not yet committed.
const UNLOGGED_BYTES_MAX: usize = 32 << 20;
const UNCOMMITTED_BYTES_MAX: u64 = 256 << 20;
/// It also stops once this much of the record is in the controllers, and not yet in the stores.
const UNSTORED_RECORD_BYTES_MAX: u64 = 64 << 20;
/// A driver that ignores being told of those limits is no longer read beyond this.
const TRUSTED_BYTES_MAX: u64 = 2 << 30;
const VALUES_PER_MESSAGE: usize = 1 << 16;

/// The leader's side of a job's driver, whether or not that is connected.
#[derive(Default)]
pub struct Driver {
    session: Option<Session>,
    absence: DriverAbsence,
    /// As the driver last said. It is only shown, so it is not logged.
    expected_iterations: Option<Iteration>,
}

/// One connection from a job's driver.
#[derive(Default)]
struct Session {
    conn: ConnId,
    key: RetryKey,
    fetch: Option<Fetching>,
    reading: Option<Reading>,
    page_reader: PageReader,
    /// The value for which the driver last said that it waits.
    awaited: Option<ValueId>,
    /// The next value to send. Nothing is sent before the driver says.
    watch: Option<ValueId>,
    /// Statements to propose together at the next poll, and the id of the first.
    issued: (StatementId, Vec<Statement>),
    /// Proposed statements, with their size.
    unlogged: VecDeque<(Proposal, usize)>,
    /// What was last sent, without its values.
    told: Option<Progress>,
    told_ms: u64,
    told_resources: bool,
    told_end: bool,
    /// The place before which it has been told of the files that tasks have used.
    told_files: Option<u64>,
    /// When the last of those uses was logged. A replay changes only this.
    told_files_ms: u64,
    /// The number of the open request to check the job's inputs, and whether they are unchanged.
    input_check: Option<(u64, bool)>,
    /// Whether the controllers hold too much of what it has issued.
    is_full: bool,
    throttled: bool,
}

impl Driver {
    pub fn expected_iterations(&self) -> Option<Iteration> {
        self.expected_iterations
    }

    pub fn conn(&self) -> Option<ConnId> {
        self.session.as_ref().map(|session| session.conn)
    }

    /// The value for which the driver last said that it waits.
    pub fn awaited(&self) -> Option<ValueId> {
        self.session.as_ref()?.awaited
    }

    /// Whether the driver has found the job's inputs unchanged, and keeps its script from them.
    pub fn has_checked_inputs(&self) -> bool {
        self.session.as_ref().and_then(|it| it.input_check).is_some_and(|it| it.1)
    }

    /// The driver's fetch, until it is answered.
    pub fn fetching(&mut self) -> Option<&mut Fetching> {
        self.session.as_mut()?.fetch.as_mut()
    }

    pub fn absence(&self) -> &DriverAbsence {
        &self.absence
    }

    /// Makes this connection the driver's, in place of any other.
    pub fn attach(&mut self, conn: ConnId, key: RetryKey, turn: &mut Turn) {
        let Turn { job, now, ref mut out, .. } = *turn;
        self.dismiss_if_replaced(job, out);
        if let Some(earlier) = self.session.replace(Session { conn, key, ..Session::default() }) {
            out.close(earlier.conn);
        }
        let record = &job.history.record;
        let needs_pages = job.outcome().is_none() && !record.withheld().is_empty();
        let logged = Logged {
            accepted: job.history.head.statement,
            committed: job.committed.statement,
            withheld_page: needs_pages.then(|| record.first_withheld_page()),
        };
        let opened = Opened {
            job: job.id,
            incarnation: job.incarnation,
            driver: job.drivers.newest.clone(),
            past: job.past().into(),
            builtins: turn.registry.builtins(),
            auto_tiles: job.history.head_structure.schema().auto_tiles().map(<[_]>::to_vec),
            mesh_parts: job.history.head_structure.schema().mesh_parts(),
            timeouts: now.timeouts,
            logged,
        };
        out.reply(conn, Reply::Opened(opened));
    }

    /// Ends the session, if it is that of the driver with this key.
    pub fn turn_away(&mut self, key: RetryKey, refusal: Refusal, out: &mut Output) {
        if let Some(session) = self.session.take_if(|session| session.key == key) {
            out.tell_driver(session.conn, ToDriver::Refused(refusal));
            out.close(session.conn);
        }
    }

    /// What a driver sent before it hung up is still logged, unless its job is forgotten.
    pub fn on_closed(&mut self, job: Option<&Job>, conn: ConnId, out: &mut Output) {
        if self.conn() == Some(conn) {
            job.inspect(|job| self.log_statements(job, out));
            self.session = None;
        }
    }

    /// Notes that a message has come on `conn`. Returns whether that is still the driver's.
    pub fn hear(&mut self, job: &Job, conn: ConnId, now_ms: u64, out: &mut Output) -> bool {
        self.dismiss_if_replaced(job, out);
        let is_driver = self.conn() == Some(conn);
        if is_driver {
            self.absence.on_heard(now_ms);
        }
        is_driver
    }

    pub fn on_message(&mut self, job: &Job, message: FromDriver, now_ms: u64, out: &mut Output) {
        let Some(session) = &mut self.session else { return };
        match message {
            FromDriver::Await { value } => session.awaited = Some(value),
            FromDriver::InputsUnchanged(number) => {
                session.input_check.iter_mut().for_each(|it| it.1 |= it.0 == number)
            }
            FromDriver::Watch(value) => (session.watch, session.told) = (Some(value), None),
            FromDriver::Issue(first, mut statements) => {
                let (start, waiting) = &mut session.issued;
                if start.0.checked_add(waiting.len() as u64) == Some(first.0) {
                    waiting.append(&mut statements);
                } else {
                    session.log_statements(job, out);
                    session.issued = (first, statements);
                }
            }
            FromDriver::Fetch(fetch) => session.fetch = Some(Fetching::new(session.conn, fetch)),
            FromDriver::Taken(parts) => session.fetch.iter_mut().for_each(|f| f.on_taken(parts)),
            FromDriver::ReadRecord(offset) => {
                session.page_reader.begin_page();
                session.reading = Some(Reading::new(session.conn, offset, now_ms));
            }
            FromDriver::Fail(why) => {
                session.log_statements(job, out);
                let (key, why) = (Some(session.key), limits::shorten(why));
                out.propose_for_job(job, JobOp::DriverFailed { key, why });
            }
            FromDriver::Heartbeat { expected } => self.expected_iterations = expected,
            FromDriver::Page { .. } | FromDriver::AskTraffic => {}
        }
    }

    /// Proposes the statements that have come since the last call.
    pub fn log_statements(&mut self, job: &Job, out: &mut Output) {
        self.dismiss_if_replaced(job, out);
        self.session.iter_mut().for_each(|session| session.log_statements(job, out));
    }

    /// Stops reading from a driver that is too far ahead, and resumes once it is not.
    pub fn throttle(&mut self, job: &Job, is_history_full: bool, now_ms: u64, out: &mut Output) {
        let Some(session) = &mut self.session else { return };
        while session.unlogged.pop_front_if(|issue| out.is_applied(issue.0)).is_some() {}
        let (head, record) = (job.history.head, &job.history.record);
        let unstored = record.waiting_bytes() + head.record.saturating_sub(record.len());
        // A driver that is catching up adds nothing, and must be heard asking for the record.
        session.is_full = is_history_full
            || (unstored > UNSTORED_RECORD_BYTES_MAX && !job.is_driver_catching_up());
        // Room may depend on the driver's withheld pages, so it is then trusted to hold itself back.
        let is_trusted =
            !record.withheld().is_empty() && job.history_bytes() + unstored < TRUSTED_BYTES_MAX;
        let full = session.unlogged.iter().map(|issue| issue.1).sum::<usize>() > UNLOGGED_BYTES_MAX
            || (session.is_full && !is_trusted)
            || head.bytes - job.committed.bytes > UNCOMMITTED_BYTES_MAX
            || head.statement.0 - job.committed.statement.0 > 2 * RUN_AHEAD_MAX;
        let full = full && job.outcome().is_none();
        if full {
            // Its heartbeats are not being read.
            self.absence.on_heard(now_ms);
        }
        if std::mem::replace(&mut session.throttled, full) != full {
            out.push(Action::Throttle(session.conn, full));
        }
    }

    /// Serves the driver's request for the record. Returns what to tell it if the page is nowhere.
    pub fn read_record(&mut self, turn: &mut Turn) -> Option<&'static str> {
        let Turn { job, now, .. } = *turn;
        let Session { reading, page_reader, key, .. } = self.session.as_mut()?;
        if reading.is_some() && job.outcome() == Some(&Outcome::Finished) && !job.keeps_record() {
            let key = *key;
            self.turn_away(key, Refusal::Ended(job.spec.name.clone()), turn.out);
            return None;
        }
        reading.take_if(|reading| reading.poll(page_reader, turn));
        reading.as_ref()?.is_stuck(now).then_some(
            "the driver waits for a part of the job's record that no connected machine has; bring back \
             the machines that are away. If their disks are lost, this job cannot be continued: resume \
             from an export that was made before, or start again",
        )
    }

    /// Takes a page of the record that a store has read.
    pub fn on_page(&mut self, job: &Job, pack: PackId, page: &Bytes, out: &mut Output) {
        if let Some(session) = &mut self.session {
            session.reading.take_if(|reading| reading.on_page(job, out, pack, page));
        }
    }

    pub fn serve_fetch(&mut self, job: &Job, ranks: &mut Ranks, out: &mut Output) {
        if let Some(Session { fetch, key, .. }) = &mut self.session {
            fetch.take_if(|fetch| fetch.poll(job, *key, ranks, out));
        }
    }

    /// Suspends the job if its driver is gone, and wakes it when one is back.
    pub fn review_absence(&mut self, can_save: bool, has_lost_state: bool, turn: &mut Turn) {
        if let Some(silence_ms) = self.absence.review(self.session.is_some(), turn) {
            let may_release =
                has_lost_state || turn.inventory.can_restore(&turn.job.checkpoints.manifest);
            self.absence.suspend(silence_ms, can_save, may_release, turn);
        }
    }

    /// Releases a job that is held for its driver, once that has been gone for its grace period.
    pub fn review_hold(&mut self, job: &Job, registry: &Registry, now: Clock, out: &mut Output) {
        let may_run_on = |host: &MachineName| {
            registry.node(host).is_none_or(|it| it.conn.is_none() || it.drivers.contains(&job.id))
        };
        let has_script = job.drivers.script == Some(ScriptState::Running)
            && job.drivers.host.as_ref().is_some_and(may_run_on);
        let is_needed = has_script || job.can_repeat_script() || self.session.is_some();
        self.absence.review_hold(job, is_needed, now, out);
    }

    /// Tells the driver what is new: notices, values, progress and the job's end.
    pub fn report(&mut self, notices: &mut Notices, turn: &mut Turn) {
        let Turn { state, job, now, ref mut out, .. } = *turn;
        if job.exports.is_importing {
            let text = "the job waits for its export's record to be read onto three machines";
            notices.set(Topic::Workers, Some(text));
        }
        let Some(session) = &mut self.session else { return };
        let Some(next_value) = &mut session.watch else { return };
        for text in notices.take_unheard() {
            out.tell_driver(session.conn, ToDriver::Notice(text));
        }
        if !session.told_resources && job.allocation.staying().next().is_some() {
            session.told_resources = true;
            let resources =
                turn.registry.resources(job.allocation.staying().map(|(_, worker)| worker));
            out.tell_driver(session.conn, ToDriver::Resources(resources));
        }
        if let Some(news) = job.files.ledger().news(session.told_files, session.told_files_ms) {
            (session.told_files, session.told_files_ms) = (Some(news.until), news.logged_ms);
            out.tell_driver(session.conn, ToDriver::Files(news.into()));
        }
        session.told_files.get_or_insert(0);
        if !job.needs_input_check() {
            session.input_check = None;
        } else if session.input_check.is_none() {
            session.input_check = Some((now.ms, false));
            let request = ToDriver::CheckInputs(now.ms, job.inputs_since_fallback());
            out.tell_driver(session.conn, request);
        }
        let is_repeating =
            job.run.blocks_ahead() > 0 && job.run.committed_mark.blocks < job.committed.blocks;
        let news = Progress {
            steady_attempt: (!is_repeating).then_some(job.attempt),
            accepted: job.history.head.statement,
            committed: job.committed.statement,
            iterations: job.committed.iteration,
            cores: job.allocation.cores,
            withheld_page: job.history.record.first_withheld_page(),
            is_full: session.is_full,
            holds_script: session.input_check.is_some()
                || job.history.base.statement < job.files.ledger().abandoned_save,
            ..Progress::default()
        };
        let mut due = session.told.replace(news.clone()).as_ref() != Some(&news)
            || now.ms >= session.told_ms + now.timeouts.heartbeat_ms() - TICK_MS;
        while due {
            let values = job.history.values.iter_from(next_value.0).take(VALUES_PER_MESSAGE);
            let (first_value, values) = (*next_value, values.copied().collect::<Vec<_>>());
            next_value.0 += values.len() as u64;
            (due, session.told_ms) = (values.len() == VALUES_PER_MESSAGE, now.ms);
            // A statement counts as committed only once the driver has its values.
            let committed = if due { StatementId(0) } else { news.committed };
            let progress = Progress { committed, first_value, values, ..news };
            out.tell_driver(session.conn, ToDriver::Progress(progress));
        }
        if let Some(outcome) = job.outcome().or(job.is_parked().then_some(&Outcome::Finished))
            && !std::mem::replace(&mut session.told_end, true)
        {
            if let Some(shelved) = state.shelved(job.id) {
                let (name, iteration) = (&job.spec.name, shelved.history.base.iteration);
                let text = format!(
                    "the checkpoint of iteration {iteration} is kept: to go on from it, run \
                     `stencil retry {name}` and then the driver; `stencil export {name} DIR` writes it \
                     to a folder, Python's `stencil.open_checkpoint(\"{name}\")` opens it in xarray, and \
                     `stencil cancel {name}` frees it"
                );
                out.tell_driver(session.conn, ToDriver::Notice(text));
            }
            out.tell_driver(session.conn, ToDriver::Ended(outcome.clone()));
        }
    }

    fn dismiss_if_replaced(&mut self, job: &Job, out: &mut Output) {
        if let Some(key) =
            self.session.as_ref().map(|it| it.key).filter(|&it| !job.is_driven_by(it))
        {
            self.turn_away(key, Refusal::Replaced(job.spec.name.clone()), out);
        }
    }
}

impl Session {
    fn log_statements(&mut self, job: &Job, out: &mut Output) {
        let (first, statements) = std::mem::take(&mut self.issued);
        if !statements.is_empty() && job.outcome().is_none() {
            let bytes = encoded_len(&statements);
            let issue = JobOp::Issue { key: self.key, first, statements };
            self.unlogged.push_back((out.propose_for_job(job, issue), bytes));
        }
    }
}
