//! A driver's side of the protocol, free of I/O and clocks.

mod edits;
mod fetch;
mod inputs;
mod record_copy;
mod replay;
mod stream;
#[cfg(test)]
mod tests;
mod values;
mod withheld;

use std::sync::Arc;

use stencil_model::{
    Answer, Body, Fingerprint, Iteration, Pieces, Scalar, Selection, Slice, Statement, StatementId,
    ValueId,
};
use stencil_protocol::Attempt;
use stencil_protocol::client::{
    Fetch, FileNews, FromDriver, Logged, Outcome, Past, Progress, Refusal, Resources, ToDriver,
    UNDONE,
};
use stencil_protocol::record::answer_parts;
use stencil_protocol::status::Traffic;

pub(crate) use self::edits::{Cause, OTHER_LAUNCHES, RecordedCut};
use self::fetch::Fetcher;
use self::inputs::InputCheck;
use self::record_copy::RecordCopy;
use self::replay::{Replay, Stop};
pub use self::stream::RUN_AHEAD_BYTES_MAX;
use self::stream::Stream;
use self::values::Values;
use self::withheld::WithheldPages;

/// Answers that wait to be stored may take one part in this many of the driver's memory.
const WITHHELD_MEMORY_PARTS: u64 = 5;

const OTHER_ANSWER: &str = "a fetch that was repeated for a new driver gave another answer, so a \
    kernel that writes its field is not deterministic";

/// Why a session is over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    /// The job has ended.
    Job(Outcome),
    /// This driver may not go on, though the job may.
    Refused(Refusal),
    /// The leader said something that it never should.
    Broken(String),
}

/// What one driver has issued and heard, across any number of connections.
///
/// Call [`Self::on_opened`] each time a leader answers `Open`, and pass what follows on that
/// connection to [`Self::on_message`]. After those, and after each of the driver's calls, send
/// whatever [`Self::poll`] yields. Messages lost with a connection are yielded again on the next.
#[readonly::make]
#[derive(Debug, Default)]
pub struct Session {
    stream: Stream,
    /// The fetch that is under way.
    fetcher: Option<Fetcher>,
    /// The answer to the driver's last fetch, until the driver takes it.
    answer: Option<Pieces>,
    /// The same, until another statement follows. So a job's final results need not enter the record.
    unrecorded: Option<(Selection, Pieces)>,
    /// How many statements came before that fetch. The log takes its answer only if those are committed.
    answered: StatementId,
    withheld: WithheldPages,
    memory_limit: Option<u64>,
    /// Whether the leader wants no more statements for now.
    is_leader_full: bool,
    values: Values,
    record: RecordCopy,
    /// The page of the record that the leader has asked for.
    wanted_page: Option<u64>,
    /// The value for which the driver has last had to wait.
    awaited: Option<ValueId>,
    file_news: Vec<FileNews>,
    pub(crate) input_check: InputCheck,
    /// How many statements the leader has said are committed, those of earlier drivers included.
    committed: Option<StatementId>,
    steady_attempt: Option<Attempt>,
    /// The first value that the leader has yet to send.
    next_value: ValueId,
    /// How many iterations are committed. It never falls, whatever a new leader says first.
    #[readonly]
    pub iterations: Iteration,
    /// The worker cores that the job holds.
    #[readonly]
    pub cores: u32,
    /// What the job runs on, once it has started.
    #[readonly]
    pub resources: Option<Resources>,
    /// What had happened when this driver first opened the job.
    past: Option<Arc<Past>>,
    /// The comparison with the job's record, until the driver has caught up.
    replay: Option<Replay>,
    /// Where that ended, unless the driver has issued a block since.
    caught_up_at: Option<u64>,
    /// Whether the job has finished. The session goes on until the driver has caught up.
    has_job_finished: bool,
    is_counting: bool,
    /// The answer to the last [`Self::count`].
    #[readonly]
    pub traffic: Option<Traffic>,
    failure: Option<String>,
    end: Option<End>,
    /// What has gone out on the current connection, if there is one.
    sent: Option<Sent>,
}

#[derive(Debug, Default)]
struct Sent {
    watch: bool,
    awaited: Option<ValueId>,
    count: bool,
    fail: bool,
}

impl Session {
    /// Says how much memory the driver may use.
    pub fn set_memory_limit(&mut self, bytes: u64) {
        self.memory_limit = Some(bytes);
    }

    /// Compares a new connection's account of the job with what earlier ones said. Call it before
    /// [`Self::on_opened`]. The session keeps too little to go back, so it ends if the log has lost
    /// anything that the workers cannot simply compute again.
    pub fn check_log(&mut self, logged: Logged) {
        let lags = logged.accepted < self.stream.accepted()
            || logged.committed < self.answered
            || logged.withheld_page.is_some_and(|page| self.withheld.has_forgotten(page));
        if lags {
            self.close(End::Refused(Refusal::Invalid(format!(
                "{UNDONE}, which lacks some of this driver's work; the job is kept, so run its \
                 driver again under the same name, unless it was submitted and so restarts by itself"
            ))));
        }
    }

    /// A connection has opened the job. Only the first one's `past` counts.
    pub fn on_opened(&mut self, past: Arc<Past>) {
        if self.past.is_none() {
            (self.stream, self.next_value) = (Stream::starting_at(past.logged), past.end.value);
            self.record = RecordCopy::new(&past);
            self.withheld = WithheldPages::new(past.record_page_bytes, &past.withheld);
            self.fetch_next_lost();
            (self.replay, self.past) = (Replay::new(&past), Some(past));
        }
        self.replay.iter_mut().for_each(Replay::restart);
        self.sent = Some(Sent::default());
        self.stream.rewind();
        self.withheld.rewind();
        self.fetcher.iter_mut().for_each(Fetcher::restart);
    }

    /// The connection is gone.
    pub fn on_closed(&mut self) {
        self.sent = None;
    }

    /// Takes a message from the current connection. Returns it if it is a notice for the user.
    pub fn on_message(&mut self, message: ToDriver) -> Option<String> {
        match message {
            ToDriver::Notice(notice) => return Some(notice),
            ToDriver::Progress(progress) => self.on_progress(progress),
            ToDriver::Fetched { after, slices, is_last } => self.on_part(after, slices, is_last),
            ToDriver::Traffic(traffic) => (self.is_counting, self.traffic) = (false, Some(traffic)),
            ToDriver::Resources(resources) => self.resources = Some(resources),
            ToDriver::Refused(refusal) => self.close(End::Refused(refusal)),
            ToDriver::Controllers(_) => {} // They concern whoever makes the connections.
            ToDriver::Files(news) => self.file_news.push(*news),
            ToDriver::CheckInputs(number, files) => self.input_check.ask(number, files),
            ToDriver::WantPage(number) => self.wanted_page = Some(number),
            ToDriver::Record(offset, bytes) => {
                self.record.add(offset, &bytes);
                self.replaying(|replay, _| replay.on_bytes(offset, &bytes));
            }
            ToDriver::Ended(Outcome::Finished) if self.replay.is_some() => {
                self.has_job_finished = true;
                self.on_pages_stored(u64::MAX);
            }
            ToDriver::Ended(outcome) => self.close(End::Job(outcome)),
        }
        None
    }

    /// Ends the session, unless it has ended.
    pub fn close(&mut self, end: End) {
        self.end.get_or_insert(end);
    }

    /// The next message to send on the current connection.
    pub fn poll(&mut self) -> Option<FromDriver> {
        let sent = self.sent.as_mut().filter(|_| self.end.is_none())?;
        let first_time = |flag: &mut bool| !std::mem::replace(flag, true);
        if first_time(&mut sent.watch) {
            return Some(FromDriver::Watch(self.next_value));
        }
        if let Some(reason) = &self.failure {
            return first_time(&mut sent.fail).then(|| FromDriver::Fail(reason.clone()));
        }
        if let Some(number) = self.wanted_page.take()
            && let Some(bytes) = self.record.page(number)
        {
            return Some(FromDriver::Page { number, bytes });
        }
        if let Some(request) = self.replay.as_mut().and_then(Replay::poll) {
            return Some(request);
        }
        if let Some((first, mut batch)) = self.stream.next_batch() {
            batch.iter_mut().for_each(|statement| self.values.fill_in(statement.args_mut()));
            return Some(FromDriver::Issue(first, batch));
        }
        if let Some(answer) = self.input_check.poll() {
            return Some(answer);
        }
        if let Some(value) = self.awaited
            && sent.awaited.replace(value) != Some(value)
        {
            return Some(FromDriver::Await { value });
        }
        if self.is_counting && first_time(&mut sent.count) {
            return Some(FromDriver::AskTraffic);
        }
        let fetcher = self.fetcher.as_mut().filter(|_| self.stream.unsent() == 0);
        fetcher.and_then(Fetcher::poll).or_else(|| {
            let (number, bytes) = self.withheld.take_due()?;
            self.record.add_page_end(number, &bytes);
            Some(FromDriver::Page { number, bytes })
        })
    }

    /// Whether the leader should hear at once that parts of a fetch or of the record have come,
    /// or has asked for a page or has room for one.
    pub fn owes_receipt(&self) -> bool {
        self.fetcher.as_ref().is_some_and(Fetcher::has_news)
            || self.withheld.due().is_some()
            || self.wanted_page.is_some()
            || self.replay.as_ref().is_some_and(Replay::wants_bytes)
    }

    /// Whether the driver may issue or fetch: it is not too far ahead, nor waiting for a fetch.
    pub fn has_room(&self) -> bool {
        self.has_room_for(1)
    }

    /// Whether the driver may issue this many small statements.
    pub fn has_room_for(&self, statements: u64) -> bool {
        let allowed = self.memory_limit.unwrap_or(u64::MAX) / WITHHELD_MEMORY_PARTS;
        // The leader pauses its storing at each new answer, so a driver that has to wait waits for a while.
        let withheld_max = if statements > 1 { allowed - allowed / 16 } else { allowed };
        self.stream.has_room_for(statements)
            && self.fetcher.is_none()
            && !self.is_leader_full
            && self.withheld.bytes() < withheld_max
            && self.replay.as_ref().is_none_or(Replay::is_ready)
    }

    /// Adds the driver's next statement. Records of fetches are added unasked.
    pub fn issue(&mut self, statement: Statement) {
        if self.replay.is_some() {
            self.replaying(|replay, values| replay.check(&statement, values));
            return;
        }
        if statement != Statement::Finish {
            self.record_fetch();
        }
        self.caught_up_at.take_if(|_| matches!(statement, Statement::Block(_)));
        self.stream.push(statement);
    }

    /// Asks for items as the statements so far leave them. [`Self::fetched`] will have the answer.
    pub fn fetch(&mut self, selection: Selection) {
        if self.replay.is_some() {
            return self.answer = self.replaying(|replay, _| replay.fetch(&selection));
        }
        // A driver that was interrupted asks again, and its rerun will ask only once.
        if self.answer.is_some() && self.unrecorded.as_ref().is_some_and(|it| it.0 == selection) {
            return;
        }
        self.record_fetch();
        self.answer = None;
        self.fetcher = Some(Fetcher::new(Fetch { after: self.stream.issued(), selection }));
    }

    /// Takes the answer to the last fetch, once it is whole.
    pub fn fetched(&mut self) -> Option<Pieces> {
        self.answer.take()
    }

    /// Asks for the leader's counts. [`Self::traffic`] will have them.
    pub fn count(&mut self) {
        (self.is_counting, self.traffic) = (true, None);
        self.sent.iter_mut().for_each(|sent| sent.count = false);
    }

    /// Asks to fail the job. No more statements are sent.
    pub fn fail(&mut self, reason: String) {
        self.failure.get_or_insert(reason);
    }

    /// A value, once it is committed.
    pub fn value(&self, id: ValueId) -> Option<Scalar> {
        self.values.get(id)
    }

    /// Like [`Self::value`], for a driver that blocks until it has it. The leader is told to hurry.
    pub fn await_value(&mut self, id: ValueId) -> Option<Scalar> {
        let value = self.value(id);
        if value.is_none() && self.replay.is_none() {
            self.awaited = Some(id);
        }
        value
    }

    /// How many statements this driver and those before it have issued.
    pub fn issued(&self) -> StatementId {
        self.stream.issued()
    }

    pub(crate) fn take_file_news(&mut self) -> Vec<FileNews> {
        std::mem::take(&mut self.file_news)
    }

    /// Whether a leader has said how far the job has come.
    pub fn has_heard(&self) -> bool {
        self.committed.is_some()
    }

    /// Whether no task is running, not even one of an earlier driver.
    pub fn is_idle(&self) -> bool {
        self.committed >= Some(self.issued()) && self.steady_attempt.is_some()
    }

    /// How many statements are logged and not committed, so how much work the cluster has in hand.
    pub fn backlog(&self) -> u64 {
        self.stream.backlog()
    }

    /// What had happened when this driver first opened the job.
    pub fn past(&self) -> Arc<Past> {
        self.past.clone().unwrap_or_default()
    }

    /// Skips to the newest restart point of [`Self::past`], and returns its scalars once they have
    /// come. Call it until it returns them. The values among
    /// them can then be read and passed on.
    pub fn skip_to_restart_point(&mut self) -> Option<Vec<Scalar>> {
        let past = self.past.clone()?;
        let newest = past.newest_point.as_ref()?;
        let landing = self.replaying(|replay, values| {
            if !replay.is_skipping() {
                if !replay.is_ready() {
                    return Ok(None);
                }
                replay.skip_to(newest.at)?;
            }
            let landing = replay.take_landing();
            for (handle, &scalar) in newest.point.handles.iter().zip(landing.iter().flatten()) {
                if let Some(id) = handle.filter(|&id| values.get(id).is_none()) {
                    values.extend(id, [scalar]);
                }
            }
            Ok(landing)
        });
        landing.flatten()
    }

    /// If the driver has just come to the end of its export's record, says how it differed from
    /// that. It must then issue the statements that load the export. Call it when there is room.
    pub fn pass_import(&mut self) -> Option<Vec<String>> {
        self.replay.as_ref().filter(|replay| replay.is_import_due())?;
        self.replaying(|replay, _| replay.pass_import())
    }

    /// Whether everything issued is committed.
    pub fn is_settled(&self) -> bool {
        self.stream.is_settled()
    }

    /// Whether the job has run to its end.
    pub fn is_finished(&self) -> bool {
        self.end == Some(End::Job(Outcome::Finished))
    }

    /// Whether an earlier driver issued more than this one has yet.
    pub fn is_catching_up(&self) -> bool {
        self.replay.is_some()
    }

    /// Whether the record has more for this driver to repeat before it issues anything.
    pub(crate) fn has_entries_ahead(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| !replay.is_import_due())
    }

    /// How far into that driver's record this one has come.
    pub(crate) fn replayed_place(&self) -> Option<u64> {
        self.replay.as_ref().map(Replay::place)
    }

    /// The same, until this driver issues a block of its own. The other may have gone on that far.
    pub(crate) fn repeated_until(&self) -> Option<u64> {
        self.replayed_place().or(self.caught_up_at)
    }

    /// Whether that driver ended a block after the ops of `body`. Call it when there is room.
    pub(crate) fn recorded_cut(
        &mut self,
        cause: Cause,
        body: &Body,
        fingerprint: impl Fn() -> Fingerprint,
    ) -> Option<RecordedCut> {
        self.replaying(|replay, _| replay.cut(cause, body, fingerprint)).flatten()
    }

    /// Notes that the script reads a value of the block before `body`, and so would have ended it.
    pub(crate) fn confirm_cut(&mut self, body: &Body) {
        self.replay.iter_mut().for_each(|replay| replay.confirm_cut(body));
    }

    /// The value with this index among the `made` of the open block, if an export's record has it in
    /// a block that goes on.
    pub(crate) fn read_early(&mut self, index: usize, made: u32) -> Option<Scalar> {
        self.replay.as_mut()?.read_early(index, made)
    }

    /// Keeps `text` for the refusal of a block that has other data than the recorded one.
    pub(crate) fn note_difference(&mut self, text: &str) {
        self.replay.iter_mut().for_each(|replay| replay.note_difference(text));
    }

    /// A count of the pages and answers that only this driver has.
    pub fn unstored_answers(&self) -> usize {
        self.withheld.count()
    }

    /// How many statements wait to be sent.
    pub fn unsent(&self) -> u64 {
        self.stream.unsent()
    }

    /// Why the session is over, if it is.
    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    fn on_part(&mut self, after: StatementId, slices: Vec<Slice>, is_last: bool) {
        let Some(fetcher) = self.fetcher.as_mut().filter(|it| it.after() == after) else { return };
        fetcher.on_part(slices);
        let Some((fetch, pieces)) = self.fetcher.take_if(|_| is_last).map(Fetcher::finish) else {
            return;
        };
        if self.withheld.next_lost().is_none() {
            self.answered = after;
            self.unrecorded = Some((fetch.selection, pieces.clone()));
            self.answer = Some(pieces);
        } else if self.withheld.on_fetched_again(&pieces) {
            self.fetch_next_lost();
        } else {
            self.fail(OTHER_ANSWER.into());
        }
    }

    /// The driver has no room until every lost answer has come, so it has no fetch of its own.
    fn fetch_next_lost(&mut self) {
        self.fetcher = self.withheld.next_lost().map(|lost| Fetcher::new(lost.fetch.clone()));
    }

    /// The last pages that an earlier driver sent may be stored after this one has opened the job.
    fn on_pages_stored(&mut self, end: u64) {
        let awaited = |this: &Self| this.withheld.next_lost().map(|lost| lost.fetch.after);
        let before = awaited(self);
        self.withheld.on_stored(end);
        if awaited(self) != before {
            self.fetch_next_lost();
        }
    }

    /// Issues the statement that records the last fetch. All before it are committed, since the leader
    /// completes no fetch sooner.
    pub fn record_fetch(&mut self) {
        assert!(self.fetcher.is_none(), "a driver must wait for room before it goes on");
        let Some((selection, pieces)) = self.unrecorded.take() else { return };
        let parts = answer_parts(&selection, &pieces);
        let bytes = parts.iter().map(|part| part.len() as u64).sum();
        let answer = if bytes > self.past().record_page_bytes {
            Answer::Withheld { selection, bytes, digest: self.withheld.push(parts) }
        } else {
            Answer::Included(parts.concat().into())
        };
        self.stream.push(Statement::Fetched(answer));
    }

    /// Moves the replay on, and ends it or the session if that follows.
    fn replaying<T>(
        &mut self,
        step: impl FnOnce(&mut Replay, &mut Values) -> Result<T, Stop>,
    ) -> Option<T> {
        let outcome = step(self.replay.as_mut().filter(|_| self.end.is_none())?, &mut self.values);
        let caught_up = self.replay.take_if(|replay| outcome.is_ok() && replay.is_over());
        self.caught_up_at = caught_up.as_ref().map(Replay::place);
        if caught_up.is_some() && self.has_job_finished {
            self.close(End::Job(Outcome::Finished));
        }
        let end = |stop| match stop {
            Stop::Diverged(why) => End::Refused(Refusal::Invalid(why)),
            Stop::Finished => End::Job(Outcome::Finished),
            Stop::Unreadable(_) => End::Broken("the job's record cannot be read".into()),
        };
        outcome.map_err(|stop| self.close(end(stop))).ok()
    }

    fn on_progress(&mut self, progress: Progress) {
        let Progress { accepted, committed, iterations, first_value, values, .. } = progress;
        if !values.is_empty() {
            let Some(known) = self.next_value.0.checked_sub(first_value.0) else {
                return self.close(End::Broken(format!("values before {first_value} are missing")));
            };
            let mut repeated = (first_value.0..self.next_value.0).map(ValueId).zip(&values);
            if repeated.any(|(id, &new)| self.values.get(id).is_some_and(|old| old != new)) {
                return self.close(End::Broken(format!("a value from {first_value} on changed")));
            }
            let new = values.get(known as usize..).unwrap_or_default();
            self.values.extend(self.next_value, new.iter().copied());
            self.next_value.0 += new.len() as u64;
        }
        self.stream.acknowledge(accepted, committed, |statement| {
            if let Statement::Fetched(Answer::Withheld { .. }) = statement {
                self.withheld.on_committed(self.record.end());
            }
            self.record.on_committed(statement, &self.values);
        });
        self.on_pages_stored(progress.withheld_page);
        if !progress.holds_script {
            self.input_check = InputCheck::default();
        }
        (self.committed, self.steady_attempt) = (Some(committed), progress.steady_attempt);
        self.iterations = self.iterations.max(iterations);
        (self.cores, self.is_leader_full) = (progress.cores, progress.is_full);
    }
}
