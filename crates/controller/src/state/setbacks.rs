//! Tells when a job is rolled back again and again, and gets nowhere (`journal/supervision.md`).
//!
//! Kills from outside look just so, and may stop at any time. So this is told, and fails nothing.

use stencil_protocol::status::EventKind;

use super::Job;

/// Fewer may be one fault, and another during its recovery.
const ROLLBACKS_MIN: usize = 3;

impl Job {
    /// What to tell the user, if it has neither got further nor saved since several rollbacks ago.
    pub fn setbacks(&self) -> Option<String> {
        let kinds = self.events.newest_first().map(|event| &event.kind);
        let is_progress = |kind: &EventKind| {
            matches!(kind, EventKind::Committed | EventKind::CheckpointSaved { .. })
        };
        let mut reasons =
            kinds.take_while(|kind| !is_progress(kind)).filter_map(|kind| match kind {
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
