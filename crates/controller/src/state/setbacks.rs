//! Tells when a job is rolled back again and again, and gets nowhere (`journal/supervision.md`).
//!
//! Kills from outside look just so, and may stop at any time. So this is told, and fails nothing.

use stencil_protocol::status::EventKind;

use super::Job;

/// Fewer may be one fault, and another during its recovery.
const ROLLBACKS_MIN: usize = 3;

impl Job {
    /// The events since the job last got further or saved a checkpoint, newest first.
    fn events_since_progress(&self) -> impl Iterator<Item = &EventKind> {
        self.events.newest_first().map(|event| &event.kind).take_while(|kind| {
            !matches!(kind, EventKind::Committed | EventKind::CheckpointSaved { .. })
        })
    }

    /// How often the job has hung since it last made progress.
    pub fn hangs_in_a_row(&self) -> usize {
        self.events_since_progress().filter(|kind| matches!(kind, EventKind::Hung { .. })).count()
    }

    /// What to tell the user, if it has neither got further nor saved since several rollbacks ago.
    pub fn setbacks(&self) -> Option<String> {
        let mut reasons = self.events_since_progress().filter_map(|kind| match kind {
            EventKind::Resumed { reason, .. } => Some(reason),
            _ => None,
        });
        let (latest, times) = (reasons.next()?, 1 + reasons.count());
        (times >= ROLLBACKS_MIN && self.is_running()).then(|| {
            format!(
                "the job has rolled back {times} times without getting beyond iteration {}, the \
                 last because {latest}. It will go on trying. Workers that keep being killed may \
                 lack memory: use more machines, or cancel the job",
                self.committed.iteration
            )
        })
    }
}
