//! The time that a job has lost to its machines' present stutter.

use std::mem::replace;

use stencil_model::StatementId;

#[derive(Default)]
pub(super) struct Loss {
    /// The share of its time that it loses now.
    pub share: f64,
    pub lost_ms: f64,
    /// The latest committed statement, and the part of that time which was lost since.
    committed: StatementId,
    pub stalled_ms: f64,
    reviewed_ms: u64,
}

impl Loss {
    pub fn since(now_ms: u64) -> Self {
        Self { reviewed_ms: now_ms, ..Self::default() }
    }

    /// Counts this share of the time since the last call as lost.
    pub fn add(&mut self, share: f64, committed: StatementId, now_ms: u64) {
        let lost_ms = share * (now_ms - replace(&mut self.reviewed_ms, now_ms)) as f64;
        let is_stalled = replace(&mut self.committed, committed) == committed;
        self.share = share;
        self.lost_ms += lost_ms;
        self.stalled_ms = if is_stalled { self.stalled_ms + lost_ms } else { 0.0 };
    }
}
