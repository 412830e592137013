//! Reports how far the worker has come.

use std::collections::VecDeque;
use std::time::Duration;

use stencil_model::files::FileUse;
use stencil_model::{Scalar, ValueId};
use stencil_protocol::Position;
use stencil_protocol::worker::{FromWorker, KernelHistory, Report};

use super::outbox::Outbox;
use crate::engine::load::Load;
use crate::engine::values::Cell;

#[derive(Default)]
pub struct Watermark {
    done: Position,
    busy: Duration,
    unreported: Vec<(ValueId, Scalar)>,
    /// These have been reported, but to a leader that may yet fail before it logs them.
    unlogged: VecDeque<(ValueId, Scalar)>,
    histories: Option<Vec<KernelHistory>>,
    unreported_files: Vec<(Position, FileUse)>,
    /// These have been reported, but their orders may not be committed.
    uncommitted_files: VecDeque<(Position, FileUse)>,
}

impl Watermark {
    pub fn new(done: Position) -> Self {
        Self { done, ..Self::default() }
    }

    /// The orders before this are finished.
    pub fn done(&self) -> Position {
        self.done
    }

    pub fn add_busy(&mut self, busy: Duration) {
        self.busy += busy;
    }

    /// Keeps a finished block's values, numbered from `first`, for the next report.
    pub fn add_values(&mut self, first: ValueId, cells: &[Cell]) {
        let values = cells.iter().map(|cell| cell.get().expect("its reductions are retired"));
        self.unreported.extend((first.0..).map(ValueId).zip(values));
    }

    /// Keeps these for the next report.
    pub fn set_histories(&mut self, histories: Vec<KernelHistory>) {
        self.histories = Some(histories);
    }

    /// Keeps the files that a launch of the order at `position` has used, for the next report.
    pub fn add_files(&mut self, position: Position, files: Vec<FileUse>) {
        self.unreported_files.extend(files.into_iter().map(|used| (position, used)));
    }

    pub fn forget_files_before(&mut self, committed: Position) {
        while self.uncommitted_files.pop_front_if(|it| it.0 < committed).is_some() {}
    }

    pub fn forget_values_below(&mut self, logged: ValueId) {
        while self.unlogged.pop_front_if(|(id, _)| *id < logged).is_some() {}
    }

    /// Reports that the orders before `done` are finished.
    pub fn advance(&mut self, done: Position, load: Load, outbox: &mut Outbox) {
        let values = std::mem::take(&mut self.unreported);
        self.unlogged.extend(&values);
        self.done = done;
        let files = self.unreported_files.iter().map(|it| it.1.clone()).collect();
        self.uncommitted_files.extend(self.unreported_files.drain(..));
        self.report(values, files, load, outbox);
    }

    pub fn report_again(&mut self, load: Load, outbox: &mut Outbox) {
        let files = self.uncommitted_files.iter().map(|it| it.1.clone()).collect();
        self.report(self.unlogged.iter().copied().collect(), files, load, outbox);
    }

    fn report(
        &mut self,
        values: Vec<(ValueId, Scalar)>,
        files: Vec<FileUse>,
        load: Load,
        outbox: &mut Outbox,
    ) {
        let (done, busy_us, state_bytes) =
            (self.done, self.busy.as_micros() as u64, load.state_bytes);
        let histories = self.histories.take();
        let report = |assignment| Report {
            assignment,
            done,
            values,
            busy_us,
            ungranted_us: 0,
            state_bytes,
            histories,
            files,
        };
        outbox.tell(|assignment| FromWorker::Report(report(assignment)));
    }
}
