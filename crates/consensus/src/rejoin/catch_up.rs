//! The bound on what a member may have forgotten.

use serde::{Deserialize, Serialize};

use crate::LogId;

/// An upper bound on whatever a member may have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CatchUpPoint {
    /// It may have voted in any Raft term up to this one.
    pub raft_term: u64,
    /// It may have acknowledged entries up to this one.
    pub last_log_id: Option<LogId>,
}

impl CatchUpPoint {
    /// The point that includes this committed entry.
    ///
    /// It is a sound catch-up point if the entry is a fence: one that was appended after this member
    /// started, and committed without it. No candidate that the member voted for can win any more.
    pub fn at_commit(entry: LogId) -> Self {
        Self { raft_term: entry.leader_id.term, last_log_id: Some(entry) }
    }

    /// The least catch-up point that bounds both.
    pub fn merge(self, other: Self) -> Self {
        let last_log_id = self.last_log_id.max(other.last_log_id);
        Self { raft_term: self.raft_term.max(other.raft_term), last_log_id }
    }
}
