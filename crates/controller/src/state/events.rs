//! A job's events, kept within a bound.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stencil_model::Iteration;
use stencil_protocol::status::{Event, EventKind};

const EVENTS_MAX: usize = 8192;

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

    /// With none kept, and indexes that go on rising.
    pub fn emptied(&self) -> Self {
        Self { kept: VecDeque::new(), next: self.next }
    }

    pub fn since(&self, index: u64) -> Vec<Event> {
        self.kept.range(self.kept.partition_point(|e| e.index < index)..).cloned().collect()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Event> {
        self.kept.iter().rev()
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
