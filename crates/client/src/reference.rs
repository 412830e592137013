//! The reference run as a job's backend.

use std::sync::Arc;

use stencil_model::*;
use stencil_reference::Reference;

use crate::backend::Interrupter;
use crate::{Backend, Interrupt, Monitor, Result};

/// Runs each statement in this process as it is issued.
pub struct ReferenceBackend {
    reference: Reference,
    builtins: Vec<String>,
    failure: Option<Failure>,
    monitor: Monitor,
    interrupter: Interrupter,
}

impl ReferenceBackend {
    /// A job that finds its kernels with `loader`.
    pub fn new(loader: Arc<dyn KernelLoader>) -> Self {
        Self {
            builtins: loader.builtins(),
            reference: Reference::new(loader),
            failure: None,
            monitor: Monitor::default(),
            interrupter: Interrupter::default(),
        }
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
        self.failure = self.reference.run(&statement).err();
        self.monitor.update(|progress| {
            progress.iterations = self.reference.iteration();
            progress.ended = self.failure.is_some() || statement == Statement::Finish;
        });
        self.alive()
    }

    fn read(&mut self, value: ValueId) -> Result<Scalar> {
        if value.index() >= self.reference.values().len() {
            self.alive()?;
        }
        Ok(self.reference.values()[value.index()])
    }

    fn fetch(&mut self, field: FieldId, partitions: Option<Vec<PartitionId>>) -> Result<Pieces> {
        self.alive()?;
        Ok(self.reference.fetch(field, partitions.as_deref())?)
    }

    fn wait(&mut self) -> Result<()> {
        self.alive()
    }

    fn fail(&mut self, reason: String) {
        self.failure.get_or_insert(Failure::Driver(reason));
    }

    fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    fn builtins(&self) -> Option<Vec<String>> {
        Some(self.builtins.clone())
    }

    fn set_interrupt(&mut self, interrupt: Interrupt) {
        self.interrupter = Interrupter::new(interrupt);
    }
}
