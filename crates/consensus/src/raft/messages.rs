//! What members say to each other: one request and one reply at a time on each connection.
//! A member that will not answer hangs up.

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

use crate::raft::leadership_transfer::Complaint;
use crate::raft::types::{SnapshotMeta, Types, Vote};
use crate::rejoin::WitnessLists;
use crate::{Address, GroupId, LogId, MemberId, RunId, Term};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`crate::rejoin::Report`].
    Report,
    /// Answered at once with the [`RunId`].
    Run,
    /// Asks the leader to commit an empty entry. Answered with its [`LogId`].
    Fence,
    /// Asks the leader for the slot at `address`. Answered with [`Joined`].
    Join { id: MemberId, address: Address },
    /// For one identity only: its successor at the same address must not answer for it.
    /// Answered with an [`Answer`].
    Raft { to: MemberId, group_id: GroupId, message: Box<Message> },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Followed by frames that hold the state, and then by an empty one.
    Snapshot {
        vote: Vote,
        meta: SnapshotMeta,
        term: Term,
        witnesses: WitnessLists,
    },
}

impl Message {
    /// Whether this shows that the leader of `raft_term` or a later one lacks the entry `committed`:
    /// its log has an entry of a later term at or before that index. Raft rules this out, unless
    /// a majority of disks has forgotten the entry.
    pub fn contradicts(&self, committed: LogId, raft_term: u64) -> bool {
        let replaces = |id: LogId| id > committed && id.index() <= committed.index();
        match self {
            Self::Append(request) if request.vote.leader_id.term >= raft_term => {
                let ids = request.entries.iter().map(|entry| entry.log_id);
                ids.chain(request.prev_log_id).any(replaces)
            }
            Self::Snapshot { meta, .. } => meta.last_log_id.is_some_and(replaces),
            _ => false,
        }
    }
}

/// The envelope of the reply to a [`Message`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Answer<R> {
    Reply {
        run: RunId,
        complaint: Complaint,
        reply: R,
    },
    /// The message is for an earlier holder of this address.
    OtherIdentity,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Joined {
    Yes,
    NotYet,
    /// No voter has that address.
    Stranger,
}
