//! What members say to each other: one request and one reply at a time on each connection.
//! A member that will not answer hangs up.

mod link;
mod network;
mod server;

use openraft::raft::{AppendEntriesRequest, VoteRequest};
use serde::{Deserialize, Serialize};

pub(crate) use link::Dialer;
pub(crate) use network::Network;
pub(crate) use server::serve;

use crate::types::{Lineage, SnapshotMeta, Types, Vote};
use crate::{Address, MemberId, Term};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with a [`crate::admission::Report`].
    Report,
    /// Asks the leader to commit an empty entry. Answered with its [`crate::types::LogId`].
    Fence,
    /// Asks the leader for the seat at `address`. Answered with [`Joined`].
    Join { id: MemberId, address: Address },
    /// For one identity only: its successor at the same address must not answer for it.
    Raft { to: MemberId, lineage: Lineage, message: Box<Message> },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    /// Followed by frames that hold the state, and then by an empty one.
    Snapshot {
        vote: Vote,
        meta: SnapshotMeta,
        term: Term,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Joined {
    Yes,
    NotYet,
    /// No voter has that address.
    Stranger,
}
