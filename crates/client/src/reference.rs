//! The reference run as a job's backend.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stencil_model::*;
use stencil_protocol::client::{Bookmark, FileNews, KernelFiles, LoggedPoint, Past, TaskUses};
use stencil_reference::{Reference, Saved};

use crate::backend::Interrupter;
use crate::{Backend, Interrupt, Monitor, Result};

/// Runs each statement in this process as it is issued.
pub struct ReferenceBackend {
    reference: Reference,
    failure: Option<Failure>,
    monitor: Monitor,
    interrupter: Interrupter,
    /// Statements that are issued and have not run. Unless the driver waits, there are up to `lag`.
    held: VecDeque<Statement>,
    lag: usize,
    /// Where an earlier driver stopped, until this one has skipped there.
    saved: Option<(Saved, RestartPoint)>,
    /// What kernels and set-up calls have done with files.
    files: FileNews,
    paths: BTreeMap<String, TaskUses>,
}

impl ReferenceBackend {
    /// A job that finds its kernels with `loader`.
    pub fn new(loader: Arc<dyn KernelLoader>) -> Self {
        Self::for_check(Reference::new(loader), 0, None)
    }

    /// A job that runs as late as it may, up to `lag` statements behind its driver. With `saved`, its
    /// resumable loop skips to that restart point.
    pub fn for_check(
        reference: Reference,
        lag: usize,
        saved: Option<(Saved, RestartPoint)>,
    ) -> Self {
        let (monitor, interrupter, held, files, paths) = Default::default();
        Self { reference, failure: None, monitor, interrupter, held, lag, saved, files, paths }
    }

    /// Runs held statements until the job is `far_enough`, or has failed.
    fn run_until(&mut self, far_enough: impl Fn(&Self) -> bool) -> Result<()> {
        while !far_enough(self) {
            self.alive()?;
            let Some(statement) = self.held.pop_front() else { break };
            self.failure = self.reference.run(&statement).err();
            self.monitor.update(|progress| {
                progress.iterations = self.reference.iteration();
                progress.ended = self.failure.is_some() || statement == Statement::Finish;
            });
        }
        Ok(())
    }

    fn alive(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), |failure| Err(failure.into()))
    }
}

impl Backend for ReferenceBackend {
    fn make_room(&mut self) -> Result<()> {
        self.alive()?;
        self.interrupter.check()
    }

    fn issue(&mut self, statement: Statement) -> Result<()> {
        self.alive()?;
        self.held.push_back(statement);
        self.run_until(|job| job.held.len() <= job.lag)?;
        self.alive()
    }

    fn read(&mut self, value: ValueId) -> Result<Scalar> {
        self.run_until(|job| value.index() < job.reference.values().len())?;
        Ok(self.reference.values()[value.index()])
    }

    fn fetch(&mut self, selection: Selection) -> Result<Pieces> {
        self.wait()?;
        Ok(self.reference.fetch(&selection)?)
    }

    fn wait(&mut self) -> Result<()> {
        self.run_until(|_| false)
    }

    fn take_file_news(&mut self) -> Vec<FileNews> {
        let (uses, files) = (self.reference.take_files(), &mut self.files);
        for used in &uses {
            let name = &self.reference.structure().schema().kernel(used.kernel).name;
            files.kernels.entry(name.clone()).or_default().add(KernelFiles::of(used));
            files.set_ups.extend(used.set_up.map(|_| used.clone()));
        }
        if uses.is_empty() {
            return Vec::new();
        }
        for used in &uses {
            let (does, all) =
                (KernelFiles::of(used), self.paths.entry(used.path.clone()).or_default());
            all.is_read |= does.reads;
            all.is_log = does.changes && !does.writes || all.is_log && !does.changes;
            all.changed = all.changed.or(does.changes.then_some(0));
        }
        let paths = uses.into_iter().map(|it| (it.path.clone(), self.paths[&it.path]));
        vec![FileNews { paths: paths.collect(), ..files.clone() }]
    }

    fn fail(&mut self, reason: String) {
        self.failure.get_or_insert(Failure::Driver(reason));
    }

    fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    fn builtins(&self) -> Option<Vec<String>> {
        Some(self.reference.builtins())
    }

    fn set_interrupt(&mut self, interrupt: Interrupt) {
        self.interrupter = Interrupter::new(interrupt);
    }

    fn past(&self) -> Arc<Past> {
        let newest_point = self.saved.as_ref().map(|(saved, point)| {
            let value = ValueId(saved.values.len() as u64);
            let at = Bookmark { iteration: saved.iteration, value, ..Bookmark::default() };
            LoggedPoint {
                at,
                point: point.clone(),
                structure: Some(saved.structure.clone().into()),
            }
        });
        Arc::new(Past { newest_point, ..Past::default() })
    }

    fn skip_to_restart_point(&mut self) -> Result<Vec<Scalar>> {
        let (saved, point) = self.saved.take().expect("`past` has shown a restart point");
        self.reference.restore(saved);
        Ok(point.args.iter().map(|arg| self.reference.scalar(arg)).collect())
    }
}
