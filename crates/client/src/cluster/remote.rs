//! A cluster as a job's backend: the driver's thread's side of a [`Link`].

use std::cell::Cell;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use stencil_model::files::Version;
use stencil_model::{Failure, Pieces, Scalar, Selection, Statement, ValueId};
use stencil_net::Connection;
use stencil_paths::{Access, Versions};
use stencil_protocol::client::{Claim, Opened, Outcome, Past, Refusal};
use stencil_protocol::node::DriverRefusal;
use stencil_protocol::status::Traffic;

use super::Cluster;
use super::background::Running;
use super::guard_mark::GuardMark;
use super::link::Link;
use super::refusals::report_refusal;
use super::tenure::ClusterTenure;
use crate::backend::Interrupter;
use crate::{Backend, End, Error, Interrupt, Monitor, Result, Session, Tenure, TilingBasis};

/// This many statements are sent without lingering for more, or a quarter of the backlog if that is more.
const BATCH: u64 = 64;
/// A driver that has had to wait for room waits for this much, so that its batches stay large.
const REFILL: u64 = 16 * BATCH;
/// How long a driver that fails its job waits to hear that the job has ended.
const FAREWELL: Duration = Duration::from_secs(5);
/// A driver gives up storing its last answers if the stores take nothing for this long.
const STORING_PAUSE_MAX: Duration = Duration::from_secs(30);
/// How often a driver that waits looks whether the inputs that its job needs have been put back.
const INPUTS_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Remote {
    claim: Claim,
    tenure: Arc<ClusterTenure>,
    /// Whether to tell the controllers when this driver shows its user that the job has failed.
    reports_failure: Cell<bool>,
    opened: Opened,
    link: Arc<Link>,
    keeps_last_fetch: bool,
    _guard_mark: Option<GuardMark>,
    is_finishing: bool,
    interrupter: Interrupter,
    _link_task: Running,
}

impl Remote {
    /// Drives the job that has been `opened` over `connection`.
    pub fn start(
        cluster: &Cluster,
        claim: Claim,
        mut opened: Opened,
        connection: Connection,
        is_submitted: bool,
    ) -> Self {
        let link = Arc::new(Link::default());
        link.session.lock().set_memory_limit(stencil_forensics::cgroup::memory_limit());
        link.session.lock().on_opened(std::mem::take(&mut opened.past));
        let run = link.clone().run(
            cluster.controllers.clone(),
            claim.clone(),
            opened.timeouts,
            connection,
        );
        let tenure =
            ClusterTenure { cluster: cluster.clone(), claim: claim.clone(), link: link.clone() };
        Self {
            claim,
            tenure: Arc::new(tenure),
            reports_failure: Cell::new(!is_submitted),
            opened,
            link,
            keeps_last_fetch: is_submitted,
            _guard_mark: GuardMark::if_guarded(is_submitted),
            is_finishing: false,
            interrupter: cluster.interrupter.clone(),
            _link_task: cluster.background.spawn(run),
        }
    }

    /// Waits until `look` finds something, or the session ends.
    fn wait_for<T>(&mut self, mut look: impl FnMut(&mut Session) -> Option<T>) -> Result<T> {
        let mut session = self.link.session.lock();
        let (mut is_flushed, mut checked) = (false, None);
        loop {
            let is_held = session.input_check.holds_script() && session.end().is_none();
            if !is_held && let Some(found) = look(&mut session) {
                return Ok(found);
            }
            if let Some(end) = session.end().cloned() {
                drop(session);
                self.on_end_shown(&end);
                return Err(self.error(&end));
            }
            if checked.is_none_or(|it: Instant| it.elapsed() > INPUTS_PERIOD)
                && let Some((number, files)) = session.input_check.question()
            {
                if MutexGuard::unlocked(&mut session, || are_unchanged(&files)) {
                    session.input_check.answer(number);
                }
                (checked, is_flushed) = (Some(Instant::now()), false);
            }
            if std::mem::replace(&mut is_flushed, true) {
                self.link.heard.wait_for(&mut session, Interrupter::PERIOD);
            } else {
                self.link.send_now();
            }
            MutexGuard::unlocked(&mut session, || self.interrupter.check())?;
        }
    }

    fn on_end_shown(&self, end: &End) {
        if matches!(end, End::Job(Outcome::Failed(it)) if !matches!(it, Failure::Driver(_)))
            && self.reports_failure.take()
        {
            self.tenure.cluster.note_failure_heard(self.claim.job, true);
        }
    }

    fn error(&self, end: &End) -> Error {
        if let End::Refused(Refusal::Invalid(why)) = end
            && let Some(refusal) = DriverRefusal::of(why)
        {
            report_refusal(refusal);
        }
        match end.clone() {
            End::Job(Outcome::Finished) => Refusal::Ended(self.claim.name.clone()).into(),
            End::Job(Outcome::Failed(failure)) => failure.into(),
            End::Job(Outcome::Cancelled) => Error::Cancelled,
            End::Refused(refusal) => refusal.into(),
            End::Broken(what) => Error::Protocol(what),
        }
    }
}

/// Whether tasks would find these files as they did. These looks are no uses by the script.
fn are_unchanged(files: &[(String, Version)]) -> bool {
    static VERSIONS: LazyLock<Versions> = LazyLock::new(Versions::default);
    let was_paused = stencil_paths::set_paused(true);
    let are_unchanged = files.iter().all(|(path, found)| {
        let access = match found {
            Version::Names { .. } => Access::List,
            Version::Contents { .. } | Version::Large { .. } => Access::Read,
            Version::Absent | Version::Folder | Version::File { .. } => Access::Look,
        };
        VERSIONS.of(path.as_ref(), access).agrees_with(*found)
    });
    stencil_paths::set_paused(was_paused);
    are_unchanged
}

impl Backend for Remote {
    fn make_room(&mut self) -> Result<()> {
        let mut wanted = 1;
        self.wait_for(|session| {
            let has_room = session.has_room_for(std::mem::replace(&mut wanted, REFILL));
            // A job can finish under a driver that is still catching up with the one before it.
            (has_room && session.end().is_none() || session.is_finished()).then_some(())
        })
    }

    fn store_answers(&mut self) -> Result<bool> {
        if !self.keeps_last_fetch {
            return Ok(true);
        }
        self.link.session.lock().record_fetch();
        let (mut left, mut since) = (0, Instant::now());
        let is_stored = self.wait_for(|session| {
            if std::mem::replace(&mut left, session.unstored_answers()) != left {
                since = Instant::now();
            }
            let is_stored = left == 0 || session.is_finished();
            (is_stored || since.elapsed() > STORING_PAUSE_MAX).then_some(is_stored)
        })?;
        self.keeps_last_fetch = is_stored;
        Ok(is_stored)
    }

    fn issue(&mut self, statement: Statement) -> Result<()> {
        if statement == Statement::Finish {
            self.store_answers()?;
        }
        self.is_finishing = statement == Statement::Finish;
        let mut session = self.link.session.lock();
        if session.end().is_none() {
            let was_idle = session.unsent() == 0;
            session.issue(statement);
            if session.unsent() >= BATCH.max(session.backlog() / 4) || session.owes_receipt() {
                self.link.send_now();
            } else if was_idle && session.unsent() > 0 {
                self.link.send_soon();
            }
        }
        Ok(())
    }

    fn read(&mut self, value: ValueId) -> Result<Scalar> {
        self.wait_for(|session| session.await_value(value))
    }

    fn fetch(&mut self, selection: Selection) -> Result<Pieces> {
        self.wait_for(|session| session.has_room().then_some(()))?;
        self.link.session.lock().fetch(selection);
        self.wait_for(Session::fetched)
    }

    fn wait(&mut self) -> Result<()> {
        let is_finishing = self.is_finishing;
        self.wait_for(|session| {
            let is_settled = !is_finishing && session.is_settled() && session.end().is_none();
            (is_settled || session.is_finished()).then_some(())
        })
    }

    fn session(&self) -> Option<MutexGuard<'_, Session>> {
        Some(self.link.session.lock())
    }

    fn wait_until(&mut self, is_done: fn(&mut Session) -> bool) -> Result<()> {
        self.wait_for(|session| is_done(session).then_some(()))
    }

    fn fail(&mut self, reason: String) {
        let mut session = self.link.session.lock();
        session.fail(reason);
        self.link.send_now();
        self.link.heard.wait_while_for(&mut session, |session| session.end().is_none(), FAREWELL);
        let end = session.end().cloned();
        drop(session);
        end.inspect(|end| self.on_end_shown(end));
    }

    fn monitor(&self) -> Monitor {
        self.link.monitor.clone()
    }

    fn builtins(&self) -> Option<Vec<String>> {
        self.opened.builtins.clone()
    }

    fn tiling_basis(&mut self) -> Result<TilingBasis> {
        match self.opened.auto_tiles.clone() {
            Some(tiles) => Ok(TilingBasis::Recorded(tiles)),
            None => self.wait_for(|session| session.resources).map(TilingBasis::Resources),
        }
    }

    fn set_interrupt(&mut self, interrupt: Interrupt) {
        self.interrupter = Interrupter::new(interrupt);
    }

    fn traffic(&mut self) -> Result<Traffic> {
        self.link.session.lock().count();
        self.wait_for(|session| session.traffic)
    }

    fn opened(&self) -> Option<&Opened> {
        Some(&self.opened)
    }

    fn claim(&self) -> Option<&Claim> {
        Some(&self.claim)
    }

    fn tenure(&self) -> Option<Arc<dyn Tenure>> {
        Some(self.tenure.clone())
    }

    fn past(&self) -> Arc<Past> {
        self.link.session.lock().past()
    }

    fn skip_to_restart_point(&mut self) -> Result<Vec<Scalar>> {
        self.wait_for(Session::skip_to_restart_point)
    }

    fn pass_import(&mut self) -> Option<Vec<String>> {
        self.link.session.lock().pass_import()
    }

    fn is_catching_up(&self) -> bool {
        self.link.session.lock().is_catching_up()
    }
}
