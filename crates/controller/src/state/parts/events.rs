//! A job's events, kept within a bound.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stencil_model::Iteration;
use stencil_protocol::CheckpointId;
use stencil_protocol::status::EventKind::{CheckpointSaved, Committed, Suspended};
use stencil_protocol::status::{Event, EventKind};

const EVENTS_MAX: usize = 8192;
/// Fewer may be one fault, and another during its recovery.
const ROLLBACKS_MIN: usize = 3;

/// Every recent event, and a sample of old ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Events {
    kept: VecDeque<Event>,
    next: u64,
}

impl Events {
    pub fn push(&mut self, time_ms: u64, iteration: Iteration, kind: EventKind) {
        if self.kept.len() == EVENTS_MAX {
            self.thin();
        }
        self.kept.push_back(Event { index: self.next, time_ms, iteration, kind });
        self.next += 1;
    }

    /// The index that the next event will have.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// With only the exports kept, since those outlast a failure. Indexes go on rising.
    pub fn for_retry(&self) -> Self {
        let exports = self.kept.iter().filter(|it| matches!(it.kind, EventKind::Exported { .. }));
        Self { kept: exports.cloned().collect(), next: self.next }
    }

    pub fn since(&self, index: u64) -> Vec<Event> {
        self.kept.range(self.kept.partition_point(|e| e.index < index)..).cloned().collect()
    }

    /// The events since the job last got further, saved a checkpoint or was suspended, newest first.
    fn since_progress(&self) -> impl Iterator<Item = &EventKind> {
        self.kept.iter().rev().map(|event| &event.kind).take_while(|kind| {
            !matches!(kind, Committed | CheckpointSaved { .. } | Suspended { .. })
        })
    }

    /// The reason for each rollback since the job last committed a new iteration, newest first.
    pub fn rollbacks_since_commit(&self) -> impl Iterator<Item = &str> {
        let kinds = self.kept.iter().rev().map(|event| &event.kind);
        kinds.take_while(|kind| **kind != EventKind::Committed).filter_map(|kind| match kind {
            EventKind::Resumed { reason, .. } => Some(reason.as_str()),
            _ => None,
        })
    }

    /// When the job has rolled back, oldest first. A suspension is no failure, and does not count.
    pub fn rollback_times_ms(&self) -> impl Iterator<Item = u64> {
        let is_rollback = |(before, it): &(&Event, &Event)| {
            matches!(it.kind, EventKind::Resumed { .. }) && !matches!(before.kind, Suspended { .. })
        };
        self.kept.iter().zip(self.kept.iter().skip(1)).filter(is_rollback).map(|it| it.1.time_ms)
    }

    /// When this checkpoint was saved, if that is still known.
    pub fn save_time_ms(&self, id: CheckpointId) -> Option<u64> {
        let is_it = |it: &&Event| matches!(it.kind, EventKind::CheckpointSaved { checkpoint, .. } if checkpoint == id);
        self.kept.iter().rfind(is_it).map(|event| event.time_ms)
    }

    /// How often the job has hung since it last made progress.
    pub fn hangs_in_a_row(&self) -> usize {
        self.since_progress().filter(|kind| matches!(kind, EventKind::Hung { .. })).count()
    }

    /// What to tell the user, if it has neither got further nor saved since several rollbacks ago.
    /// Kills from outside look just so, and may stop at any time, so this fails no job
    /// (`journal/supervision.md`).
    pub fn setbacks(&self, committed: Iteration) -> Option<String> {
        let mut reasons = self.since_progress().filter_map(|kind| match kind {
            EventKind::Resumed { reason, .. } => Some(reason),
            _ => None,
        });
        let (latest, times) = (reasons.next()?, 1 + reasons.count());
        (times >= ROLLBACKS_MIN).then(|| {
            format!(
                "the job has rolled back {times} times without getting beyond iteration {committed}, the \
                 last because {latest}. It will go on trying. Workers that keep being killed may \
                 lack memory: use more machines, or cancel the job"
            )
        })
    }

    /// Frees at least a sixteenth. Progress is dropped first, and what is rare last.
    fn thin(&mut self) {
        let recent = self.kept[EVENTS_MAX * 3 / 4].index;
        let dispensable: [fn(&EventKind) -> bool; 3] = [
            |kind| matches!(kind, EventKind::Committed),
            |kind| matches!(kind, EventKind::Patched { .. } | EventKind::CheckpointSaved { .. }),
            |_| true,
        ];
        for is_dispensable in dispensable {
            let mut keep = false;
            self.kept.retain(|event| {
                event.index >= recent || !is_dispensable(&event.kind) || {
                    keep = !keep;
                    keep
                }
            });
            if self.kept.len() <= EVENTS_MAX * 15 / 16 {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_progress_keeps_the_rare_events_and_the_latest() {
        let mut events = Events::default();
        for n in 0..200_000 {
            let rare = EventKind::Started { workers: 1 };
            events.push(0, Iteration(n), if n % 1000 == 7 { rare } else { EventKind::Committed });
        }
        let kept = events.since(0);
        assert!(kept.len() <= EVENTS_MAX && kept.is_sorted_by_key(|event| event.index));
        assert_eq!(kept.iter().filter(|event| event.kind != EventKind::Committed).count(), 200);
        assert_eq!(events.since(199_000).len(), 1000);
    }
}
