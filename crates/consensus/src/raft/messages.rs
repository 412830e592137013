//! What members say to each other: one request and one reply at a time on each connection.
//! A member that will not answer hangs up.

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

use crate::raft::leadership_transfer::Complaint;
use crate::raft::types::{SnapshotMeta, Types, Vote};
use crate::rejoin::{Founding, History, Position, WitnessLists};
use crate::{Address, LogId, MemberId, RunId, Term};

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
    /// Asks the member `of` for its entries from the index `first` up to `last`. Answered with one batch of them.
    Entries { of: MemberId, first: u64, last: LogId },
    /// For one identity only: its successor at the same address must not answer for it.
    /// Answered with an [`Answer`]. `history` is that of the sender's whole log. `follows` is the
    /// fingerprint of the entry that those of a [`Message::Append`] follow.
    Raft {
        to: MemberId,
        founding: Founding,
        history: History,
        follows: Option<u64>,
        message: Box<Message>,
    },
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
        history: History,
    },
}

impl Message {
    /// Whether this is from a leader that would mix its entries with ours, or that lacks the entry
    /// `committed` although it leads in `raft_term` or a later one. Raft rules both out, unless a
    /// majority of disks has forgotten something.
    pub fn contradicts(
        &self,
        theirs: &History,
        (ours, committed): (&History, Option<Position>),
        raft_term: u64,
    ) -> bool {
        let (Self::Append(AppendEntriesRequest { vote, .. }) | Self::Snapshot { vote, .. }) = self
        else {
            return false;
        };
        // Entries of its own term may have overtaken this message, on another connection.
        let is_owed = |it: &Position| it.log_id.leader_id.term < vote.leader_id.term;
        let lacks_commit = committed.filter(is_owed).is_some_and(|it| theirs.lacks(it));
        theirs.rivals(ours) || lacks_commit && vote.leader_id.term >= raft_term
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
    /// The holder of this address belongs to this other group.
    OtherGroup(Founding),
    /// The member holds another command than the sender at this position.
    OtherCommand(LogId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Joined {
    Yes,
    NotYet,
    /// No voter has that address.
    Stranger,
}
