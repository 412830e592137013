//! When the log is replaced by a snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use openraft::LogIdOptionExt;

use crate::Compaction;
use crate::store::Snapshots;
use crate::types::{LogId, Metrics, Raft};

/// Decides when to take snapshots and drop entries.
pub(crate) struct Compactor {
    limits: Compaction,
    snapshots: Arc<Snapshots>,
    bytes_since_snapshot: Arc<AtomicU64>,
    newest: Option<LogId>,
}

impl Compactor {
    /// The state machine keeps `bytes_since_snapshot`, and starts from the snapshot at `newest`.
    pub fn new(
        limits: Compaction,
        snapshots: Arc<Snapshots>,
        bytes_since_snapshot: Arc<AtomicU64>,
        newest: Option<LogId>,
    ) -> Self {
        Self { limits, snapshots, bytes_since_snapshot, newest }
    }

    /// Call often. Errors mean that Raft has stopped, which the caller sees in the metrics.
    pub async fn poll(&mut self, raft: &Raft, metrics: &Metrics) {
        if metrics.snapshot > self.newest
            && let Some(previous) = std::mem::replace(&mut self.newest, metrics.snapshot)
        {
            let _ = raft.trigger().purge_log(previous.index()).await;
        }
        let entries = metrics.last_applied.next_index().saturating_sub(self.newest.next_index());
        let snapshot_bytes = self.snapshots.newest().map_or(0, |s| s.snapshot.state.len() as u64);
        let bytes = self.bytes_since_snapshot.load(Ordering::Relaxed);
        if self.limits.is_due(entries, bytes, snapshot_bytes) {
            // Ignored while one is being built.
            let _ = raft.trigger().snapshot().await;
        }
    }
}
