//! Where a job's statements go.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use stencil_model::{Pieces, Scalar, Selection, Statement, ValueId};
use stencil_protocol::client::Claim;
use stencil_protocol::client::Resources;
use stencil_protocol::client::{FileNews, Opened, Past};
use stencil_protocol::status::Traffic;

use crate::{Error, Monitor, Result, Session};

/// Where a job's automatic tiles come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TilingBasis {
    /// An earlier driver of the job chose these counts, and they are in its record.
    Recorded(Vec<u32>),
    /// They are still to be chosen, for these workers.
    Resources(Resources),
}

/// Called now and then on a thread that waits, with no lock held. If it returns true, the call
/// ends with [`Error::Interrupted`].
pub type Interrupt = Arc<dyn Fn() -> bool + Send + Sync>;

/// One driver's hold on its job. It can be asked after the [`Job`](crate::Job) has gone.
pub trait Tenure: Send + Sync {
    /// Whether the driver has heard that another has taken the job over.
    fn is_lost(&self) -> bool;

    /// Asks a quorum of the controllers whether the job is still this driver's. It waits for a
    /// leader as long as that takes, or until `interrupt` says otherwise.
    fn confirm(&self, interrupt: Option<Interrupt>) -> Result<bool>;

    /// Has `action` called on a background thread, as soon as the driver hears of its loss.
    fn on_loss(&self, action: Box<dyn FnOnce() + Send>);
}

/// Runs what a [`Job`](crate::Job) issues: the reference run, a cluster, or a test's recorder.
pub trait Backend: Send {
    /// Waits until another statement may be issued. Fails if the job has.
    fn make_room(&mut self) -> Result<()>;

    /// Takes the job's next statement, which has been checked. It cannot be interrupted.
    fn issue(&mut self, statement: Statement) -> Result<()>;

    /// Waits for a value of a block that has been issued.
    fn read(&mut self, value: ValueId) -> Result<Scalar>;

    /// Waits for the selected items, as the statements so far leave them.
    fn fetch(&mut self, selection: Selection) -> Result<Pieces>;

    /// Waits until every statement is committed, and after `Finish` until the job has ended.
    fn wait(&mut self) -> Result<()>;

    /// What the driver has exchanged with the leader, where there is a cluster.
    fn session(&self) -> Option<MutexGuard<'_, Session>> {
        None
    }

    /// See [`Job::store_answers`](crate::Job::store_answers).
    fn store_answers(&mut self) -> Result<bool> {
        Ok(true)
    }

    /// Waits until `is_done` holds of that session, if there is one.
    fn wait_until(&mut self, _is_done: fn(&mut Session) -> bool) -> Result<()> {
        Ok(())
    }

    /// What has been learnt of the files that tasks use, since the last call.
    fn take_file_news(&mut self) -> Vec<FileNews> {
        self.session().map(|mut session| session.take_file_news()).unwrap_or_default()
    }

    /// Fails the job.
    fn fail(&mut self, reason: String);

    /// Where it publishes progress.
    fn monitor(&self) -> Monitor;

    /// The names of the built-in kernels, if they are known.
    fn builtins(&self) -> Option<Vec<String>>;

    /// Waits until automatic tiles can be chosen. Without a cluster they are chosen for a few
    /// cores, the same on every host.
    fn tiling_basis(&mut self) -> Result<TilingBasis> {
        Ok(TilingBasis::Resources(Resources { workers: 1, cores: 5, round_trip_us: 0 }))
    }

    /// Sets the hook that ends waits early.
    fn set_interrupt(&mut self, _interrupt: Interrupt) {}

    /// What a cluster said when this driver opened the job, but for the job's [past](Self::past).
    fn opened(&self) -> Option<&Opened> {
        None
    }

    /// The controller's traffic with the job's workers, where there is a controller.
    fn traffic(&mut self) -> Result<Traffic> {
        Ok(Traffic::default())
    }

    /// The job's id and this driver's key, where there is a cluster.
    fn claim(&self) -> Option<&Claim> {
        None
    }

    /// This driver's hold on the job, where there is a cluster.
    fn tenure(&self) -> Option<Arc<dyn Tenure>> {
        None
    }

    /// Whether an earlier driver got further than this one has yet.
    fn is_catching_up(&self) -> bool {
        false
    }

    /// What had happened to the job when this driver opened it.
    fn past(&self) -> Arc<Past> {
        Arc::default()
    }

    /// Skips to the newest restart point of [`Self::past`], and waits for its scalars.
    fn skip_to_restart_point(&mut self) -> Result<Vec<Scalar>> {
        Ok(Vec::new())
    }

    /// If the driver has just come to the end of its export's record, says how it differed from
    /// that. The statements that load the export must follow.
    fn pass_import(&mut self) -> Option<Vec<String>> {
        None
    }
}

/// Calls an [`Interrupt`] hook, but not too often, since Python's takes the interpreter's lock.
#[derive(Clone, Default)]
pub(crate) struct Interrupter {
    hook: Option<Interrupt>,
    called: Option<Instant>,
}

impl Interrupter {
    /// How long a wait may go without a [`Self::check`].
    pub const PERIOD: Duration = Duration::from_millis(50);

    pub fn new(hook: Interrupt) -> Self {
        Self { hook: Some(hook), called: None }
    }

    pub fn check(&mut self) -> Result<()> {
        let Some(hook) = &self.hook else { return Ok(()) };
        if self.called.is_some_and(|called| called.elapsed() < Self::PERIOD) {
            return Ok(());
        }
        self.called = Some(Instant::now());
        if hook() { Err(Error::Interrupted) } else { Ok(()) }
    }
}
