//! Takes a job off its workers without ending it.
//!
//! A suspended job is rolled back to its saved checkpoint and holds no workers. It returns to the
//! queue when it is woken, and starts again like a job that is retried.

use stencil_protocol::status::EventKind;

use super::orders::Run;
use super::{Applying, Job};

impl Job {
    pub(super) fn suspend(&mut self, reason: String, cx: &mut Applying) {
        if self.is_suspended {
            return;
        }
        self.is_suspended = true;
        self.note(EventKind::Suspended { reason }, cx);
        if !std::mem::take(&mut self.started) {
            return;
        }
        for rank in self.allocation.iter().map(|(id, _)| id).collect::<Vec<_>>() {
            let assignment = self.assignment(rank);
            cx.effects.extend(
                self.allocation.remove(rank).map(|worker| self.release(worker, assignment)),
            );
        }
        self.allocation.reserve(Vec::new());
        self.attempt = self.attempt.next();
        self.run = Run::starting_at(self.history.base, self.history.base_structure.clone());
        self.manifest.roll_back();
        self.waiting.clear();
        let reason = "it was suspended, and goes on from here when it has workers again".into();
        let resumed = EventKind::Resumed { attempt: self.attempt, reason };
        self.events.push(cx.time_ms, self.history.base.iteration, resumed);
    }
}
