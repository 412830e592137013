//! The statements that a driver has issued and the cluster has not yet committed.

use std::collections::VecDeque;

use stencil_model::{Statement, StatementId};
use stencil_protocol::client::RUN_AHEAD_MAX;
use stencil_protocol::encoded_len;

/// A driver waits once its uncommitted statements hold this many bytes.
pub const RUN_AHEAD_BYTES_MAX: usize = 32 << 20;
/// A batch holds no more than this, unless it is a single statement.
const BATCH_BYTES_MAX: usize = 1 << 20;

/// Counts of statements obey `settled <= accepted <= sent <= issued`.
#[derive(Debug, Default)]
pub(super) struct Stream {
    /// How many statements are both accepted and committed, or were issued by an earlier driver.
    settled: u64,
    accepted: u64,
    /// How many have been sent on the current connection, or were accepted before it was opened.
    sent: u64,
    committed: u64,
    /// The statements from `settled` on, with their sizes.
    unsettled: VecDeque<(Statement, usize)>,
    unsettled_bytes: usize,
}

impl Stream {
    /// The stream of a driver whose first statement of its own will have this id.
    pub fn starting_at(StatementId(first): StatementId) -> Self {
        Self { settled: first, accepted: first, sent: first, committed: first, ..Self::default() }
    }

    pub fn issued(&self) -> StatementId {
        StatementId(self.settled + self.unsettled.len() as u64)
    }

    pub fn accepted(&self) -> StatementId {
        StatementId(self.accepted)
    }

    pub fn unsent(&self) -> u64 {
        self.issued().0 - self.sent
    }

    pub fn backlog(&self) -> u64 {
        self.accepted - self.settled
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled.is_empty()
    }

    pub fn has_room_for(&self, statements: u64) -> bool {
        self.unsettled.len() as u64 + statements <= RUN_AHEAD_MAX
            && self.unsettled_bytes < RUN_AHEAD_BYTES_MAX
    }

    pub fn push(&mut self, statement: Statement) {
        let bytes = encoded_len(&statement);
        self.unsettled_bytes += bytes;
        self.unsettled.push_back((statement, bytes));
    }

    /// Makes everything that was not accepted due to be sent again.
    pub fn rewind(&mut self) {
        self.sent = self.accepted;
    }

    /// The next statements to send, and the id of the first.
    pub fn next_batch(&mut self) -> Option<(StatementId, Vec<Statement>)> {
        let allowed = self.unsettled.iter().take(RUN_AHEAD_MAX as usize);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for (statement, bytes) in allowed.skip((self.sent - self.settled) as usize) {
            batch_bytes += bytes;
            if batch_bytes > BATCH_BYTES_MAX && !batch.is_empty() {
                break;
            }
            batch.push(statement.clone());
        }
        let first = StatementId(self.sent);
        self.sent += batch.len() as u64;
        (!batch.is_empty()).then_some((first, batch))
    }

    /// Gives `on_settled` each statement that is now both accepted and committed.
    pub fn acknowledge(
        &mut self,
        accepted: StatementId,
        committed: StatementId,
        mut on_settled: impl FnMut(Statement),
    ) {
        self.accepted = self.accepted.max(accepted.min(self.issued()).0);
        self.sent = self.sent.max(self.accepted);
        self.committed = self.committed.max(committed.0);
        let newly_settled = self.accepted.min(self.committed) - self.settled;
        for (statement, bytes) in self.unsettled.drain(..newly_settled as usize) {
            on_settled(statement);
            self.unsettled_bytes -= bytes;
        }
        self.settled += newly_settled;
    }
}
