//! A driver's side of the protocol, free of I/O and clocks.

mod fetch;
mod stream;
#[cfg(test)]
mod tests;

use stencil_model::{
    FieldId, Iteration, PartitionId, Pieces, Scalar, Statement, StatementId, ValueId,
};
use stencil_protocol::client::{FromDriver, Outcome, Progress, Refusal, Resources, ToDriver};
use stencil_protocol::status::Traffic;

use self::fetch::Fetcher;
pub use self::stream::RUN_AHEAD_BYTES_MAX;
use self::stream::Stream;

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
#[derive(Debug, Default)]
pub struct Session {
    stream: Stream,
    fetcher: Fetcher,
    /// By [`ValueId`].
    values: Vec<Scalar>,
    iterations: Iteration,
    cores: u32,
    resources: Option<Resources>,
    /// How many statements were in the log when this driver first opened the job.
    inherited: Option<StatementId>,
    is_counting: bool,
    traffic: Option<Traffic>,
    failure: Option<String>,
    end: Option<End>,
    /// What has gone out on the current connection, if there is one.
    sent: Option<Sent>,
}

#[derive(Debug, Default)]
struct Sent {
    watch: bool,
    count: bool,
    fail: bool,
}

impl Session {
    /// A connection has opened the job, whose log holds `logged` statements.
    pub fn on_opened(&mut self, logged: StatementId) {
        self.inherited.get_or_insert(logged);
        self.sent = Some(Sent::default());
        self.stream.rewind();
        self.fetcher.restart();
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
            ToDriver::Fetched(at, pieces, is_last) => self.fetcher.on_part(at, pieces, is_last),
            ToDriver::Traffic(traffic) => (self.is_counting, self.traffic) = (false, Some(traffic)),
            ToDriver::Resources(resources) => self.resources = Some(resources),
            ToDriver::Refused(refusal) => self.close(End::Refused(refusal)),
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
            return Some(FromDriver::Watch(ValueId(self.values.len() as u64)));
        }
        if let Some(reason) = &self.failure {
            return first_time(&mut sent.fail).then(|| FromDriver::Fail(reason.clone()));
        }
        if let Some((first, batch)) = self.stream.next_batch() {
            return Some(FromDriver::Issue(first, batch));
        }
        if self.is_counting && first_time(&mut sent.count) {
            return Some(FromDriver::AskTraffic);
        }
        if self.stream.unsent() == 0 { self.fetcher.poll() } else { None }
    }

    /// Whether the leader should hear at once that parts of a fetch have come.
    pub fn owes_receipt(&self) -> bool {
        self.fetcher.owes_receipt()
    }

    /// Whether the driver may issue or fetch: it is not too far ahead, nor waiting for a fetch.
    pub fn has_room(&self) -> bool {
        self.has_room_for(1)
    }

    /// Whether the driver may issue this many small statements.
    pub fn has_room_for(&self, statements: u64) -> bool {
        self.stream.has_room_for(statements) && !self.fetcher.is_waiting()
    }

    /// Adds the driver's next statement. Records of fetches are added unasked.
    pub fn issue(&mut self, statement: Statement) {
        if statement != Statement::Finish {
            self.record_fetch();
        }
        self.stream.push(statement);
    }

    /// Asks for `field` as the statements so far leave it. [`Self::fetched`] will have the answer.
    pub fn fetch(&mut self, field: FieldId, partitions: Option<Vec<PartitionId>>) {
        self.record_fetch();
        self.fetcher.ask(self.stream.issued(), field, partitions);
    }

    /// Takes the answer to the last fetch, once it is whole.
    pub fn fetched(&mut self) -> Option<Pieces> {
        self.fetcher.take_answer()
    }

    /// Asks for the leader's counts. [`Self::traffic`] will have them.
    pub fn count(&mut self) {
        (self.is_counting, self.traffic) = (true, None);
        self.sent.iter_mut().for_each(|sent| sent.count = false);
    }

    /// The answer to the last [`Self::count`].
    pub fn traffic(&self) -> Option<Traffic> {
        self.traffic
    }

    /// Asks to fail the job. No more statements are sent.
    pub fn fail(&mut self, reason: String) {
        self.failure.get_or_insert(reason);
    }

    /// A value, once it is committed. A driver that is run again gets it only when its statements
    /// up to there match the record, so it never takes another program's answer for its own.
    pub fn value(&self, id: ValueId) -> Option<Scalar> {
        let is_ours = id < self.stream.values_accepted() || self.is_finished();
        self.values.get(id.index()).copied().filter(|_| is_ours)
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
        self.inherited.is_some_and(|inherited| self.stream.issued() < inherited)
    }

    /// How many statements wait to be sent.
    pub fn unsent(&self) -> u64 {
        self.stream.unsent()
    }

    /// How many iterations are committed. It never falls, whatever a new leader says first.
    pub fn iterations(&self) -> Iteration {
        self.iterations
    }

    /// The worker cores that the job holds.
    pub fn cores(&self) -> u32 {
        self.cores
    }

    /// What the job runs on, once it has started.
    pub fn resources(&self) -> Option<Resources> {
        self.resources
    }

    /// Why the session is over, if it is.
    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    fn record_fetch(&mut self) {
        if let Some(record) = self.fetcher.take_record() {
            self.stream.push(record);
        }
    }

    fn on_progress(&mut self, progress: Progress) {
        let Progress { accepted, committed, iterations, first_value, values, cores } = progress;
        if !values.is_empty() {
            let Some(known) = self.values.get(first_value.index()..) else {
                return self.close(End::Broken(format!("values before {first_value} are missing")));
            };
            if known.iter().zip(&values).any(|(old, new)| old != new) {
                return self.close(End::Broken(format!("a value from {first_value} on changed")));
            }
            self.values.extend(values.into_iter().skip(known.len()));
        }
        self.stream.acknowledge(accepted, committed);
        self.iterations = self.iterations.max(iterations);
        self.cores = cores;
    }
}
