//! A job, as its driver sees it: calls go in, and checked statements come out.
//!
//! The statements depend on the calls alone, never on timing, so a driver that is run again issues
//! the same ones. There are three exceptions. Restart points may come at any time, code, kernels and
//! subsets are declared only if the job lacks them, and blocks end [where the record says](cuts).
//! Nothing here does I/O; that is the [`Backend`]'s business.

mod block;
mod compute;
mod constants;
mod cuts;
mod data;
mod declare;
mod domains;
mod files;
mod fingerprint;
mod import;
mod orders;
mod restart;
mod scopes;
mod scratch;
mod tiling;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use stencil_model::{CodeHash, Iteration, KernelLoader, PartitionId, Statement, Structure};
use stencil_protocol::client::{Claim, DriverNumber, Refusal};
use stencil_protocol::status::Traffic;
use stencil_protocol::{Incarnation, JobId};

use self::block::OpenBlock;
use self::files::Files;
pub use self::files::{EarlyUses, FileAccess, FileTools, FileWatch, Spared, TrailUse};
use self::fingerprint::Fingerprinter;
use self::import::Import;
pub use self::scopes::{Bookmark, History};
use self::scratch::ScratchFields;
pub use self::tiling::Sea;
use crate::handle::Owner;
use crate::session::{Cause, End, Session};
use crate::{Backend, Error, Interrupt, Misuse, Monitor, Param, ReferenceBackend, Result};

/// All that a driver carries from one iteration to the next, besides the job's fields.
#[derive(Clone, Debug, Default)]
pub struct DriverState {
    /// Its own variables, in a form of its choosing.
    pub data: Bytes,
    /// The values that it holds, whether or not it has read them. [`Job::peek`] gives a variable's.
    pub scalars: Vec<Param>,
}

/// A job and its driver. See the [crate] for an example.
///
/// A call that is rejected has changed nothing, and the job can go on. Any call may report a failure
/// of earlier launches, and may wait if the driver is far ahead. Dropping a job before
/// [`Job::finish`] fails it.
pub struct Job {
    owner: Owner,
    structure: Structure,
    /// While the driver catches up, the code, kernels and subsets that the job really has.
    on_cluster: Option<Structure>,
    block: OpenBlock,
    fingerprinter: Fingerprinter,
    constants: constants::Constants,
    scratch: ScratchFields,
    domains: domains::Domains,
    iteration: Iteration,
    monitor: Monitor,
    /// `None` once the driver has finished or left the job.
    backend: Option<Box<dyn Backend>>,
    /// Whether `Finish` is issued, after which the driver can only wait.
    finishing: bool,
    has_resumable_loop: bool,
    /// The partitions that the script had set up when it began that loop.
    set_up: BTreeSet<PartitionId>,
    /// Shipped data to discard once the open block has been issued.
    discarding: BTreeSet<CodeHash>,
    /// The size of the code that the job had when it was opened, and of all that was added since.
    shipped_bytes: usize,
    /// Whether the last block that was issued ended an iteration.
    is_between_iterations: bool,
    files: Files,
    /// The names of the kernels that earlier drivers declared, until this driver declares them.
    inherited_kernels: BTreeSet<String>,
    /// If the job was resumed from an export.
    import: Option<Import>,
}

impl Job {
    /// A job that runs in this process, with the kernels that `loader` finds. It defines the answers
    /// that a cluster must give.
    pub fn reference(loader: Arc<dyn KernelLoader>) -> Self {
        Self::over(Box::new(ReferenceBackend::new(loader)))
    }

    /// A job whose statements go to `backend`.
    pub fn over(backend: Box<dyn Backend>) -> Self {
        let past = backend.past();
        let kernels = past.on_demand.schema().kernels.iter();
        Self {
            owner: Owner::unique(),
            structure: past.on_demand.clone(),
            on_cluster: backend.is_catching_up().then(|| past.on_demand.clone()),
            block: OpenBlock::first(),
            fingerprinter: Fingerprinter::default(),
            constants: Default::default(),
            scratch: ScratchFields::default(),
            domains: Default::default(),
            iteration: Iteration(0),
            monitor: backend.monitor(),
            has_resumable_loop: false,
            set_up: BTreeSet::new(),
            discarding: BTreeSet::new(),
            shipped_bytes: past.on_demand.schema().code.values().map(Bytes::len).sum(),
            is_between_iterations: false,
            files: Files::default(),
            inherited_kernels: kernels.map(|kernel| kernel.name.clone()).collect(),
            import: past.origin.clone().map(Import::new),
            backend: Some(backend),
            finishing: false,
        }
    }

    /// Sets the hook that can end any wait early. The interrupted call may be made again.
    pub fn set_interrupt(&mut self, interrupt: Interrupt) {
        if let Some(backend) = &mut self.backend {
            backend.set_interrupt(interrupt);
        }
    }

    /// The job's id in its cluster, the same for a driver that is run again. `None` in the reference
    /// run, and once the driver has left.
    pub fn id(&self) -> Option<JobId> {
        self.claim().map(|claim| claim.job)
    }

    /// What [`Cluster::cancel_own`](crate::Cluster::cancel_own) takes. `None` whenever [`Self::id`] is.
    pub fn claim(&self) -> Option<&Claim> {
        self.backend.as_ref()?.claim()
    }

    /// Tells any thread whether this driver still has the job. `None` whenever [`Self::id`] is.
    pub fn tenure(&self) -> Option<Arc<dyn crate::Tenure>> {
        self.backend.as_ref()?.tenure()
    }

    /// A random number that tells the job from any other, even where a cluster's folders were
    /// emptied and its ids began again. It lasts as long as the [id](Self::id) does.
    pub fn incarnation(&self) -> Option<Incarnation> {
        Some(self.backend.as_ref()?.opened()?.incarnation)
    }

    /// This driver's place among the job's.
    pub fn driver_number(&mut self) -> Result<DriverNumber> {
        Ok(self.backend()?.opened().map(|it| it.driver.clone()).unwrap_or_default())
    }

    /// Asks the leader, and fails if this driver has been replaced or its job has ended since.
    pub fn confirm_driver(&mut self) -> Result<()> {
        match self.traffic() {
            // A job can finish under a driver that is still catching up with the one before it.
            Err(Error::Refused(Refusal::Ended(_))) if self.is_catching_up() => Ok(()),
            answer => answer.map(drop),
        }
    }

    /// What has been declared, and the partitions and edges as of the last call.
    pub fn structure(&self) -> &Structure {
        &self.structure
    }

    /// How many iterations the driver has ended. The workers may be far behind.
    pub fn iteration(&self) -> Iteration {
        self.iteration
    }

    /// Shows how far the workers have come, on any thread.
    pub fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    /// Whether an earlier driver of this job got further than this one has yet.
    pub fn is_catching_up(&self) -> bool {
        self.backend.as_ref().is_some_and(|backend| backend.is_catching_up())
    }

    /// Whether the driver's next statement only repeats one of an earlier driver, or of an export.
    /// Unlike [`Self::is_catching_up`], it first loads the export if that is due.
    pub fn is_next_recorded(&mut self) -> Result<bool> {
        // The record may end at a cut that this driver would make only in its next launch.
        self.follow_record(Cause::NextOp)?;
        self.is_open_block_recorded()
    }

    /// The same for the launches since the last cut, after which the record may end.
    pub fn is_open_block_recorded(&mut self) -> Result<bool> {
        self.make_room()?;
        let will_skip = !self.has_resumable_loop && self.backend()?.past().newest_point.is_some();
        Ok(will_skip || self.is_catching_up())
    }

    /// Says how the driver's data differs from its predecessor's, in case a block is refused for that.
    pub fn note_difference(&mut self, text: String) {
        self.session().into_iter().for_each(|mut it| it.note_difference(&text));
    }

    /// Ends an iteration. Progress counts these, and checkpoints are cut between them.
    pub fn end_iteration(&mut self) -> Result<()> {
        self.outside_loops("end an iteration")?;
        self.check_import_is_ahead(false)?;
        self.follow_record(Cause::Landmark)?;
        self.issue_block(true)?;
        self.scratch.on_end_of_iteration();
        self.iteration = self.iteration.next();
        self.files.on_iteration(self.iteration);
        self.state_uses()
    }

    /// Waits until the workers have done everything so far.
    pub fn wait(&mut self) -> Result<()> {
        self.outside_loops("wait")?;
        self.wait_for_tasks(Cause::Asked)
    }

    /// Like [`Job::wait`], but it leaves out the open block, and so cuts none.
    pub fn wait_for_issued(&mut self) -> Result<()> {
        self.backend()?.wait()
    }

    /// What the current leader has exchanged with the job's workers. Zero in the reference run.
    pub fn traffic(&mut self) -> Result<Traffic> {
        self.backend()?.traffic()
    }

    /// Stores the fetched data that a rerun would need once the job has finished. Returns false if
    /// the disks take no more, so that only a job which is still open could answer that rerun.
    pub fn store_answers(&mut self) -> Result<bool> {
        self.backend().map_or(Ok(true), |backend| backend.store_answers())
    }

    /// Waits for everything so far, and ends the job. Its data is then gone, so fetch first.
    pub fn finish(&mut self) -> Result<()> {
        if !self.finishing {
            self.check_import_is_ahead(true)?;
            self.state_uses()?;
            self.state_final_versions();
            self.cut("finish")?;
            self.follow_record(Cause::Landmark)?;
            self.make_room()?;
            self.backend()?.issue(Statement::Finish)?;
            self.review_results(false);
            self.finishing = true;
        }
        self.backend.as_mut().ok_or(Misuse::Closed)?.wait()?;
        self.files.on_finished();
        self.learn_of_files();
        Ok(())
    }

    /// Fails the job, unless it has ended, and frees its workers.
    pub fn fail(&mut self, reason: impl Into<String>) {
        self.try_to_fail(reason.into());
    }

    /// The same, and says whether the job is known to have ended. A driver that was refused or cut
    /// off cannot fail it.
    pub fn try_to_fail(&mut self, reason: String) -> bool {
        if let Some(backend) = &mut self.backend {
            backend.fail(reason);
        }
        let has_ended = self.session().is_some_and(|it| matches!(it.end(), Some(End::Job(_))));
        self.detach();
        has_ended
    }

    /// Leaves the job as if this process had died. It keeps its workers, and waits for the driver
    /// to be run again under the same name.
    pub fn detach(&mut self) {
        (self.backend, self.files) = (None, Files::default());
        self.monitor.update(|progress| progress.ended = true);
    }

    /// The backend, while it takes statements.
    fn backend(&mut self) -> Result<&mut dyn Backend, Misuse> {
        match &mut self.backend {
            Some(backend) if !self.finishing => Ok(&mut **backend),
            _ => Err(Misuse::Closed),
        }
    }

    fn session(&self) -> Option<MutexGuard<'_, Session>> {
        self.backend.as_ref()?.session()
    }

    /// Waits until another statement may be issued, and issues first whatever has become due.
    fn make_room(&mut self) -> Result<()> {
        self.backend()?.make_room()?;
        self.import_after_record()?;
        // Declarations that the driver made on demand while it caught up were not sent, so they are
        // sent now.
        if self.on_cluster.is_some()
            && !self.is_catching_up()
            && let Some(earlier) = self.on_cluster.take()
        {
            self.review_results(false);
            for change in self.structure.on_demand_since(&earlier) {
                self.backend()?.issue(Statement::Change(change))?;
            }
        }
        Ok(())
    }

    fn outside_loops(&self, action: &'static str) -> Result<(), Misuse> {
        if self.block.is_in_loop() { Err(Misuse::InsideLoop(action)) } else { Ok(()) }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.fail("it panicked");
        } else {
            self.fail("it ended without finishing the job");
        }
    }
}

fn check_size(bytes: u64, what: impl FnOnce() -> String) -> Result<(), Misuse> {
    let fits = bytes <= crate::STATEMENT_BYTES_MAX as u64;
    if fits { Ok(()) } else { Err(Misuse::TooLarge { what: what(), bytes }) }
}
