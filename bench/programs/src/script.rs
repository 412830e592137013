//! A driver's run, written down. A simulator cannot call a driver that blocks, but it can play this
//! through a [`Session`](stencil_client::Session): the same answers lead to the same calls.

use std::sync::{Arc, mpsc};

use stencil_client::model::*;
use stencil_client::{Backend, Job, Monitor, ReferenceBackend, Result};

/// One thing that a driver asks of its backend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Waits for room, and issues this.
    Issue(Statement),
    /// Waits for a value, which must be this.
    Read(ValueId, Scalar),
    /// Waits for room, and fetches a field, which must be this.
    Fetch(Selection, Pieces),
    /// Waits until everything is committed; after `Finish`, until the job has ended.
    Wait,
}

/// Runs `driver` on the reference, and returns its calls.
pub fn record(
    loader: Arc<dyn KernelLoader>,
    driver: impl FnOnce(Job) -> Result<()>,
) -> Result<Vec<Call>> {
    let (calls, recorded) = mpsc::channel();
    driver(Job::over(Box::new(Recorder { reference: ReferenceBackend::new(loader), calls })))?;
    Ok(recorded.try_iter().collect())
}

struct Recorder {
    reference: ReferenceBackend,
    calls: mpsc::Sender<Call>,
}

impl Recorder {
    fn note(&self, call: Call) {
        self.calls.send(call).expect("the job ends before the recording does");
    }
}

impl Backend for Recorder {
    fn make_room(&mut self) -> Result<()> {
        self.reference.make_room()
    }

    fn issue(&mut self, statement: Statement) -> Result<()> {
        self.note(Call::Issue(statement.clone()));
        self.reference.issue(statement)
    }

    fn read(&mut self, value: ValueId) -> Result<Scalar> {
        self.reference.read(value).inspect(|&scalar| self.note(Call::Read(value, scalar)))
    }

    fn fetch(&mut self, selection: Selection) -> Result<Pieces> {
        let pieces = self.reference.fetch(selection.clone())?;
        self.note(Call::Fetch(selection, pieces.clone()));
        Ok(pieces)
    }

    fn wait(&mut self) -> Result<()> {
        self.note(Call::Wait);
        self.reference.wait()
    }

    fn fail(&mut self, reason: String) {
        self.reference.fail(reason);
    }

    fn monitor(&self) -> Monitor {
        self.reference.monitor()
    }

    fn builtins(&self) -> Option<Vec<String>> {
        self.reference.builtins()
    }
}
