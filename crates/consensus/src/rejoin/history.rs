//! Which leaders wrote a log, and how far each of them came.
//!
//! Raft takes entries of the same term and index to be the same entry. Once a majority of disks has
//! forgotten a term, that no longer holds. The run of the leader that wrote an entry tells such
//! entries apart, and it can still be looked up after the log has been compacted.

use serde::{Deserialize, Serialize};

use crate::{LogId, RunId};

/// Names one entry among those of all logs that have ever existed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub log_id: LogId,
    /// The run of the leader that appended it.
    pub run: RunId,
}

/// The entries of one Raft term, from the first that names its leader's run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    first_index: u64,
    last: Position,
}

impl Span {
    fn raft_term(&self) -> u64 {
        self.last.log_id.leader_id.term
    }
}

/// An outline of one log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Oldest first.
    spans: Vec<Span>,
}

impl History {
    /// Entries from before this many changes of leader are taken on trust.
    const SPANS_MAX: usize = 256;

    /// Adds the log's next entry, with the leader's `run` if the entry names it. Entries that name
    /// none may be skipped, except for the last of each term.
    pub fn extend(&mut self, log_id: LogId, run: Option<RunId>) {
        match (self.spans.last_mut(), run) {
            (Some(span), _) if span.raft_term() == log_id.leader_id.term => {
                span.last.log_id = log_id;
            }
            (_, Some(run)) => {
                self.spans.drain(..self.spans.len().saturating_sub(Self::SPANS_MAX - 1));
                let last = Position { log_id, run };
                self.spans.push(Span { first_index: log_id.index(), last });
            }
            (_, None) => {}
        }
    }

    fn span_of(&self, raft_term: u64) -> Option<&Span> {
        self.spans.get(self.spans.binary_search_by_key(&raft_term, Span::raft_term).ok()?)
    }

    /// `None` if the log lacks that entry, or its leader had not yet named its run.
    pub fn position(&self, log_id: LogId) -> Option<Position> {
        let span = self.span_of(log_id.leader_id.term)?;
        let is_within = (span.first_index..=span.last.log_id.index()).contains(&log_id.index());
        is_within.then_some(Position { log_id, run: span.last.run })
    }

    /// Whether the log is known to be without this entry.
    pub fn lacks(&self, position: Position) -> bool {
        let is_forgotten = self.spans.len() == Self::SPANS_MAX
            && position.log_id.leader_id.term < self.spans[0].raft_term();
        !is_forgotten && self.position(position.log_id) != Some(position)
    }

    /// The last entry that this run of a member has written as the leader.
    pub fn last_of(&self, run: RunId) -> Option<LogId> {
        self.spans.iter().rfind(|span| span.last.run == run).map(|span| span.last.log_id)
    }

    /// Whether the two logs have different leaders for one term. Raft would mix their entries.
    pub fn rivals(&self, other: &Self) -> bool {
        self.spans.iter().any(|ours| {
            other.span_of(ours.raft_term()).is_some_and(|theirs| theirs.last.run != ours.last.run)
        })
    }
}
