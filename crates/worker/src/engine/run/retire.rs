//! Takes finished steps off the tape, and reports how far the worker has come.

use std::collections::VecDeque;
use std::time::Duration;

use stencil_model::{Scalar, ValueId};
use stencil_protocol::Position;
use stencil_protocol::worker::{FromWorker, Report};

use super::Run;
use crate::engine::Action;
use crate::engine::tape::{Cursor, Mark, TapeStep, Work};

/// What the worker reports.
pub struct Watermark {
    pub done: Position,
    busy: Duration,
    unreported: Vec<(ValueId, Scalar)>,
    /// Reported, but to a leader that may yet fail before it logs them.
    unlogged: VecDeque<(ValueId, Scalar)>,
}

impl Watermark {
    pub fn new(done: Position) -> Self {
        Self { done, busy: Duration::ZERO, unreported: Vec::new(), unlogged: VecDeque::new() }
    }

    pub fn forget_values_below(&mut self, logged: ValueId) {
        while self.unlogged.pop_front_if(|(id, _)| *id < logged).is_some() {}
    }
}

impl Run {
    /// Notes that one more partition has passed the step at `cursor`.
    pub(super) fn count_passed(&mut self, cursor: Cursor) {
        let step = self.tape.get_mut(cursor).expect("a step stays until all have passed it");
        step.remaining -= 1;
        if step.remaining == 0 && step.reduces() {
            let tick = step.stamp.tick;
            self.on_all_contributed(tick);
        }
    }

    /// A launch stays until its reductions are back, so by a block's end all its values are known.
    pub(super) fn retire(&mut self) {
        while let Some(step) = self.tape.front()
            && step.remaining == 0
            && !(step.reduces() && self.reductions.contains_key(&step.stamp.tick))
            && let Some(step) = self.tape.pop()
        {
            self.conclude(step);
        }
    }

    pub(super) fn report_again(&mut self) {
        self.report(self.watermark.unlogged.iter().copied().collect());
    }

    fn conclude(&mut self, step: TapeStep) {
        self.watermark.busy += step.busy;
        match step.work {
            Work::Mark(Mark::Values(first, cells)) => {
                let values =
                    cells.iter().map(|cell| cell.get().expect("its reductions are retired"));
                self.watermark.unreported.extend((first.0..).map(ValueId).zip(values));
            }
            Work::Mark(Mark::Granted(until)) => {
                let values = std::mem::take(&mut self.watermark.unreported);
                self.watermark.unlogged.extend(&values);
                self.watermark.done = until;
                self.context.drop_discarded(until);
                self.report(values);
            }
            Work::Fetch(fetch) => self.answer_fetch(step.stamp.tick.position, *fetch),
            Work::Checkpoint(shard) => {
                let (write, mut data) = *shard;
                data.iter_mut().for_each(|(_, pieces)| pieces.sort_unstable_by_key(|&(id, _)| id));
                self.actions.push_back(Action::Save { assignment: self.assignment(), write, data });
            }
            _ => {}
        }
    }

    fn report(&mut self, values: Vec<(ValueId, Scalar)>) {
        let Watermark { done, busy, .. } = self.watermark;
        let (busy_us, state_bytes) =
            (busy.as_micros() as u64, self.worker_load.total().state_bytes);
        self.tell(FromWorker::Report(Report {
            assignment: self.assignment(),
            done,
            values,
            busy_us,
            ungranted_us: 0,
            state_bytes,
        }));
    }
}
