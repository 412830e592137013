//! What the log tells its owner.

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{Address, Term};

/// One step of the owner's input. A member starts empty, and following nobody.
#[derive(Debug)]
pub enum Update {
    /// A committed command. All members see the same ones in the same order.
    Apply {
        /// Its place in the log: rising, but not consecutive.
        index: u64,
        /// The bytes that were proposed.
        command: Bytes,
    },
    /// Replace the whole state by this snapshot. Never arrives while leading.
    Restore(Bytes),
    /// Answer with the state as of the updates so far. Later updates do not wait for the answer.
    TakeSnapshot(SnapshotReply),
    /// This member leads. Every command of earlier terms that will ever apply has been delivered,
    /// and until `Following` only its own proposals of this term are.
    Leading {
        /// Higher than any term before it, on any member.
        term: Term,
    },
    /// This member does not lead. Of its proposals not yet applied, some prefix may still be.
    Following {
        /// The leader, if one has been heard lately.
        leader: Option<Address>,
    },
    /// This member has stopped for good, usually because its disk is full or broken; the others go
    /// on without it. Show the reason and exit. Nothing follows.
    Failed(String),
}

/// Takes the owner's snapshot, from any thread. Dropping it unanswered stops this member.
#[derive(Debug)]
pub struct SnapshotReply(pub(crate) oneshot::Sender<Bytes>);

impl SnapshotReply {
    /// Hands over the serialised state. Does not block.
    pub fn send(self, state: impl Into<Bytes>) {
        // Fails only if the log has shut down.
        let _ = self.0.send(state.into());
    }
}
