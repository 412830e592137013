//! A cluster, as its clients see it. Everything that touches the network is in this module.

mod background;
mod events;
mod guard_mark;
mod key;
mod leader;
mod link;
mod refusals;
mod remote;
mod script;
mod spec;
mod status;
mod tenure;
mod watch;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use stencil_model::Failure;
use stencil_net::{Access, Role};
use stencil_protocol::client::{
    Claim, Exporting, JobSpec, Moves, Origin, Outcome, Receipt, Refusal, Reply, Request, Results,
    RetryKey, Update,
};
use stencil_protocol::node::Driver;
use stencil_protocol::status::{Event, EventKind, JobState, Printed};
use stencil_protocol::{JobId, MachineName};

use self::background::Background;
pub use self::events::Events;
pub use self::key::Key;
use self::leader::{Answer, Controllers};
pub use self::refusals::report_refusal;
use self::remote::Remote;
pub use self::spec::job_spec;
pub use self::status::Status;
use crate::backend::Interrupter;
use crate::{Error, Interrupt, Job, Result};

/// Long enough for an election, or for a cluster that has only just been started.
const TIMEOUT: Duration = Duration::from_secs(10);
/// An election usually takes less than this.
const ELECTION_TIME: Duration = Duration::from_secs(2);
/// How long a client that waits for a receipt does without a leader.
const OUTAGE_MAX: Duration = Duration::from_secs(45);
/// The pauses between the repeats of a question, whose answer the client waits to see change.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// A client of one cluster's controllers. Clones are cheap, and share a background thread.
///
/// Every request ends within the [timeout](Self::with_timeout) as accepted (`Ok`), refused
/// ([`Error::Refused`] or [`Error::Unreachable`]: it will never be applied) or [`Error::Unknown`].
/// A job that is open waits for a leader as long as it takes.
#[derive(Clone)]
pub struct Cluster {
    controllers: Arc<Controllers>,
    background: Arc<Background>,
    timeout: Duration,
    interrupter: Interrupter,
}

impl Cluster {
    /// The cluster that `folder` describes, in the files `client.access` and `controllers`.
    pub fn connect(folder: impl AsRef<Path>) -> Result<Self> {
        let path = folder.as_ref().join("controllers");
        let bad = |why: String| Error::Folder { path: path.clone(), why };
        let list = std::fs::read_to_string(&path).map_err(|error| bad(error.to_string()))?;
        let addresses: Vec<_> = list.split_whitespace().map(str::to_owned).collect();
        if addresses.is_empty() {
            return Err(bad("it lists no controller".into()));
        }
        Self::new(Access::load_from(folder.as_ref(), Role::Client)?, addresses)
    }

    /// The cluster whose controllers listen at `addresses`, each `host:port`.
    pub fn new(access: Access, addresses: Vec<String>) -> Result<Self> {
        Ok(Self {
            controllers: Arc::new(Controllers::new(access, addresses)),
            background: Background::start().map_err(Error::Thread)?,
            timeout: TIMEOUT,
            interrupter: Interrupter::default(),
        })
    }

    /// Sets how long a request looks for a leader: ten seconds unless set. It then waits up to two
    /// more for replies that are on their way.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets the hook that can end waits early, here and in jobs opened later. The outcome of an
    /// interrupted request is unknown.
    #[must_use]
    pub fn with_interrupt(self, interrupt: Interrupt) -> Self {
        Self { interrupter: Interrupter::new(interrupt), ..self }
    }

    /// The cluster's unique id.
    pub fn id(&self) -> &str {
        self.controllers.cluster_id()
    }

    /// Becomes the driver of a new job, or takes over the live one of that name. See [`job_spec`].
    pub fn open(&self, spec: JobSpec) -> Result<Job> {
        let (expected, driver, name) = (spec.iterations, Key::Fresh.resolve(), spec.name.clone());
        let spec = spec::with_umask(spec::with_environment(spec));
        let is_submitted = spec.submission.is_some();
        let (reply, connection) = self.ask_as_driver(&name, Request::Open(driver, spec))?;
        let Reply::Opened(opened) = reply else { return Err(unexpected(&reply)) };
        let claim = Claim { job: opened.job, driver, name };
        let remote = Remote::start(self, claim, opened, connection, is_submitted);
        let job = Job::over(Box::new(remote));
        job.monitor().expect(expected);
        Ok(job)
    }

    /// The files that a new driver of the job `name` must leave alone. See [`Request::Results`].
    pub fn results(&self, name: &str, is_repeated: bool) -> Result<Results> {
        let request = Request::Results { name: name.to_owned(), is_repeated };
        match self.ask_as_driver(name, request)?.0 {
            Reply::Results(results) => Ok(results),
            reply => Err(unexpected(&reply)),
        }
    }

    /// Starts a job whose driver the cluster runs, and runs again if it dies.
    pub fn submit(&self, spec: JobSpec, driver: Driver, key: Key) -> Result<()> {
        let spec = spec::with_umask(spec);
        self.apply(key, |key| Request::Submit { key, spec, driver })
    }

    /// Ends the job `name`.
    pub fn cancel(&self, name: &str, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Cancel(key, name.to_owned()))
    }

    /// Ends the job of [`Job::claim`], unless it has ended or another driver has taken it over.
    pub fn cancel_own(&self, claim: Claim) -> Result<()> {
        self.apply(Key::Fresh, |key| Request::CancelOwn(key, claim, true))
    }

    /// Takes up the failed job `name` again from its last checkpoint. Its driver must be run again.
    pub fn retry(&self, name: &str, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Retry(key, name.to_owned()))
    }

    /// Suspends or releases the job `name`, or changes its size or priority. Returns once that is logged.
    pub fn update(&self, name: &str, update: Update, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Update { key, name: name.to_owned(), update })
    }

    /// Moves partitions of the job `name` while it runs. Returns once the patch is logged.
    pub fn move_partitions(&self, name: &str, moves: Moves, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Move { key, name: name.to_owned(), moves })
    }

    /// Takes all work off `machine` and keeps it off, or lets it back if `drained` is false.
    pub fn drain(&self, machine: MachineName, drained: bool, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Drain { key, machine, drained })
    }

    /// Has the job `name` written to `folder`, which every machine must reach under that absolute
    /// path. Returns once the wish is logged; its [receipt](Self::await_receipt) follows.
    pub fn export(&self, name: &str, folder: &str, when: Exporting, key: Key) -> Result<()> {
        self.apply(key, |key| Request::Export {
            key,
            name: name.to_owned(),
            folder: folder.to_owned(),
            how: when,
            umask: Some(stencil_paths::umask::own()),
        })
    }

    /// Makes a job from an export. The cluster runs `driver` for it, if that is given. Otherwise the
    /// job goes on when a driver opens it by name.
    pub fn resume(
        &self,
        spec: JobSpec,
        origin: Origin,
        driver: Option<Driver>,
        key: Key,
    ) -> Result<()> {
        let (spec, origin) = (spec::with_umask(spec::with_rerun(spec)), Box::new(origin));
        self.apply(key, |key| Request::Resume { key, spec, origin, driver })
    }

    /// Waits for the end of the export or the resume that was accepted under `key`. Returns `None`
    /// if the cluster has forgotten it. An error says nothing about that request.
    pub fn await_receipt(&self, key: RetryKey) -> Result<Option<Receipt>> {
        let (timeout, mut pause) = (Some(self.timeout.max(OUTAGE_MAX)), FIRST_PAUSE);
        loop {
            match self.ask(Request::Receipt(key), false, timeout)?.0 {
                Reply::Receipt(Some(receipt)) if receipt.is_pending() => {}
                Reply::Receipt(receipt) => return Ok(receipt),
                reply => return Err(unexpected(&reply)),
            }
            self.back_off(&mut pause)?;
        }
    }

    /// What the job `name` waits for. If no controller leads, it says what they wait for.
    pub fn why(&self, name: &str) -> Result<String> {
        let ask = |timeout| self.ask(Request::Why(name.to_owned()), false, Some(timeout));
        let answer = match ask(self.timeout.min(ELECTION_TIME)) {
            Err(Error::Refused(Refusal::NotLeader(_)) | Error::Unreachable(_)) => {
                match self.status()? {
                    status if status.leader.is_none() => return Ok(status.remarks().join(" ")),
                    _ => ask(self.timeout)?,
                }
            }
            answer => answer?,
        };
        match answer.0 {
            Reply::Why(why) => Ok(why),
            reply => Err(unexpected(&reply)),
        }
    }

    /// The latest of what the job `name` has printed, from this [`Printed::index`] on.
    pub fn logs(&self, name: &str, from: u64) -> Result<Vec<Printed>> {
        match self.ask_first(Request::Logs(name.to_owned(), from))?.0 {
            Reply::Logs(entries) => Ok(entries),
            reply => Err(unexpected(&reply)),
        }
    }

    /// The processes and jobs, from every controller that answers. It needs no leader.
    pub fn status(&self) -> Result<Status> {
        self.block_on(status::gather(self.controllers.clone(), self.timeout, false))?
    }

    /// The same, but it waits for a leader until the timeout, since only a leader lists jobs.
    pub fn status_with_leader(&self) -> Result<Status> {
        self.block_on(status::gather(self.controllers.clone(), self.timeout, true))?
    }

    /// The events of the job `name` from its start: those so far, or with `follow` all until it ends.
    pub fn events(&self, name: &str, follow: bool) -> Events {
        Events::new(self.clone(), name, follow)
    }

    /// Shows `on_event` each event of the job `name` until it ends. Fails unless it finished, and
    /// its driver, if that was submitted, then exited successfully.
    pub fn wait(&self, name: &str, on_event: impl FnMut(&Event)) -> Result<()> {
        self.wait_for(name, None, on_event)
    }

    /// The same for the job of the `submission` with this key, if one is given. A later job may have its name.
    pub fn wait_for(
        &self,
        name: &str,
        submission: Option<RetryKey>,
        mut on_event: impl FnMut(&Event),
    ) -> Result<()> {
        let mut events = self.events(name, true);
        events.submission = submission;
        let mut failure = None;
        for event in &mut events {
            let event = event?;
            on_event(&event);
            if let EventKind::Failed { reason } = event.kind {
                failure = Some(reason);
            }
        }
        let Some(reason) = failure else { return self.wait_for_script(events.job()) };
        events.job().into_iter().for_each(|job| self.note_failure_heard(job, false));
        // The event has the cause only as text, which must do if the cluster has forgotten the job.
        let jobs = self.status_with_leader().map(|status| status.jobs).unwrap_or_default();
        Err(match jobs.into_iter().find(|job| Some(job.id) == events.job()).map(|job| job.state) {
            Some(JobState::Ended(Outcome::Cancelled)) => Error::Cancelled,
            Some(JobState::Ended(Outcome::Failed(failure))) => failure.into(),
            _ => Failure::Driver(reason).into(),
        })
    }

    /// If the controllers miss this, they only tell of the failure once more.
    fn note_failure_heard(&self, job: JobId, is_driver: bool) {
        let request = Request::HeardFailure { key: Key::Fresh.resolve(), job, is_driver };
        let quiet = Self { interrupter: Interrupter::default(), ..self.clone() };
        drop(quiet.ask(request, false, Some(ELECTION_TIME)));
    }

    fn apply(&self, key: Key, request: impl FnOnce(RetryKey) -> Request) -> Result<()> {
        let was_sent = matches!(key, Key::Again(_));
        match self.ask(request(key.resolve()), was_sent, Some(self.timeout))?.0 {
            Reply::Accepted => Ok(()),
            reply => Err(unexpected(&reply)),
        }
    }

    /// Sends a request that has never been sent, with the usual timeout.
    fn ask_first(&self, request: Request) -> Result<Answer> {
        self.ask(request, false, Some(self.timeout))
    }

    /// Likewise, but a driver that the cluster runs waits as long as it takes, since its exit would
    /// fail the job `name`.
    fn ask_as_driver(&self, name: &str, request: Request) -> Result<Answer> {
        self.ask(request, false, spec::submission(name).is_none().then_some(self.timeout))
    }

    fn ask(&self, request: Request, was_sent: bool, timeout: Option<Duration>) -> Result<Answer> {
        let controllers = self.controllers.clone();
        self.block_on(async move { controllers.ask(request, was_sent, timeout).await })?
    }

    /// Waits for `pause`, and lengthens that for the next time.
    fn back_off(&self, pause: &mut Duration) -> Result<()> {
        let now = std::mem::replace(pause, PAUSE_MAX.min(*pause * 2));
        self.block_on(async move { tokio::time::sleep(now).await })
    }

    /// Runs `work` in the background and waits for it, unless interrupted, which cancels it.
    fn block_on<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let (done, result) = mpsc::sync_channel(1);
        let _running = self.background.spawn(async move { drop(done.send(work.await)) });
        let mut interrupter = self.interrupter.clone();
        loop {
            interrupter.check()?;
            match result.recv_timeout(Interrupter::PERIOD) {
                Ok(result) => return Ok(result),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => panic!("a request's task panicked"),
            }
        }
    }
}

fn unexpected(reply: &Reply) -> Error {
    Error::Protocol(format!("a request was answered with {reply:?}"))
}
