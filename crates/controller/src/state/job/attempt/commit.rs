//! Commits what every rank has finished.

use stencil_model::Failure;
use stencil_protocol::Position;
use stencil_protocol::client::Outcome;
use stencil_protocol::status::EventKind;

use crate::state::{Advance, Applying, Job};

impl Job {
    pub fn commit(&mut self, until: Position, advance: Advance, cx: &mut Applying) {
        let Advance { values, horizon, unsaved, state_bytes } = advance;
        if let Some(&(id, _)) =
            values.iter().find(|&&(id, value)| !self.history.log_value(id, value))
        {
            return self.fail(Failure::NotDeterministic { place: self.history.source_of(id) }, cx);
        }
        let logged = self.history.values_logged();
        let finished = self.run.batches.iter().take_while(|batch| batch.until <= until);
        if let Some(last) = finished.take_while(|batch| batch.mark.value <= logged).last() {
            self.run.committed = last.until;
        }
        self.run.horizon = Some(horizon);
        self.run.unsaved = unsaved.unwrap_or_default();
        self.drop_committed(cx);
        // The lists of a replay have yet to grow back.
        if self.run.committed_mark.statement >= self.committed.statement {
            self.committed_bytes = state_bytes.unwrap_or(self.committed_bytes);
        }
    }

    /// Drops the committed batches, and any behind them that hold no orders.
    pub(super) fn drop_committed(&mut self, cx: &mut Applying) {
        let committed = self.run.committed;
        while let Some(batch) = self.run.batches.pop_front_if(|batch| batch.until <= committed) {
            self.run.committed_mark = batch.mark;
            batch.leavers.iter().for_each(|&rank| self.release(rank, cx));
        }
        let mark = self.run.committed_mark;
        // A replay passes old marks again, and none of that is announced.
        if mark.statement > self.committed.statement && self.outcome().is_none() {
            let before = std::mem::replace(&mut self.committed, mark);
            self.history.record_committed(before, mark);
            if mark.iteration > before.iteration {
                self.note(EventKind::Committed, cx);
            }
        }
        if self.has_run_to_the_end() && !self.must_park() {
            self.end(Outcome::Finished, cx);
        }
    }

    /// Frees the workers of a job that has run to the end, and that its script may need again.
    pub(super) fn park_if_done(&mut self, cx: &mut Applying) {
        if self.is_running() && self.has_run_to_the_end() {
            let reason = "its work is done, but no disk took what its script fetched; it ends with \
                          that script, and computes the data again if the script is killed";
            self.suspend(reason.into(), cx);
        }
    }

    fn has_run_to_the_end(&self) -> bool {
        self.history.finished && self.run.committed_mark == self.history.head
    }
}
