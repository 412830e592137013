//! What members say to each other: one request and one reply at a time on each connection.
//! A member that will not answer hangs up.

mod link;
mod network;
mod server;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

pub(crate) use link::{DISK_TIMEOUT, Dialer, Link};
pub(crate) use network::Network;
pub(crate) use server::serve;

use crate::leadership_transfer::Complaint;
use crate::types::{GroupId, RunId, SnapshotMeta, Types, Vote};
use crate::witness::WitnessLists;
use crate::{Address, MemberId, Term};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`crate::admission::Report`].
    Report,
    /// Answered at once with the [`RunId`].
    Run,
    /// Asks the leader to commit an empty entry. Answered with its [`crate::types::LogId`].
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
