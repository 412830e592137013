//! Reports how far the worker has come.

use std::collections::VecDeque;
use std::time::Duration;

use stencil_model::files::FileUse;
use stencil_model::{Scalar, ValueId};
use stencil_protocol::worker::{KernelHistory, Report};
use stencil_protocol::{Assignment, Position};

use crate::engine::load::Load;
use crate::engine::values::Cell;

#[derive(Default)]
pub struct Watermark {
    done: Position,
    busy: Duration,
    /// When it finished its last grant, unless another has come.
    ungranted_since: Option<Duration>,
    ungranted: Duration,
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

    /// Whether all the values and files that it has reported are in the log.
    pub fn is_all_logged(&self) -> bool {
        self.unlogged.is_empty() && self.uncommitted_files.is_empty()
    }

    /// A new grant has come.
    pub fn on_grant(&mut self, now: Duration) {
        let waited = self.ungranted_since.take().map(|at| now.saturating_sub(at));
        self.ungranted += waited.unwrap_or_default();
    }

    /// The report that the orders before `done` are finished. `idle_from` is now, if no others are granted.
    pub fn advance(
        &mut self,
        done: Position,
        idle_from: Option<Duration>,
        assignment: Assignment,
        load: Load,
    ) -> Report {
        let values = std::mem::take(&mut self.unreported);
        self.unlogged.extend(&values);
        (self.done, self.ungranted_since) = (done, idle_from);
        let files = self.unreported_files.iter().map(|it| it.1.clone()).collect();
        self.uncommitted_files.extend(self.unreported_files.drain(..));
        Report { values, files, ..self.report(assignment, load) }
    }

    /// The first report of a session.
    pub fn report_again(&mut self, assignment: Assignment, load: Load) -> Report {
        let files = self.uncommitted_files.iter().map(|it| it.1.clone()).collect();
        Report {
            values: self.unlogged.iter().copied().collect(),
            files,
            ..self.report(assignment, load)
        }
    }

    /// A report with no values or files.
    pub fn report(&mut self, assignment: Assignment, load: Load) -> Report {
        Report {
            assignment,
            done: self.done,
            values: Vec::new(),
            busy_us: self.busy.as_micros() as u64,
            ungranted_us: std::mem::take(&mut self.ungranted).as_micros() as u64,
            state_bytes: load.state_bytes,
            histories: self.histories.take(),
            files: Vec::new(),
        }
    }
}
