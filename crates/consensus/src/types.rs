//! Identities, and openraft's generic types made concrete.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::witness::WitnessLists;

/// Where a controller listens, as `host:port`. Every member must spell it the same way.
pub type Address = String;

/// Numbers the periods of leadership: 1, 2, 3 and so on, each with one leader.
///
/// It is not Raft's term. A leader that loses its quorum and finds it again keeps its Raft term,
/// but starts a new `Term`.
pub type Term = u64;

/// Names one voter. A controller that starts with an empty folder draws a new one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MemberId(u64);

impl MemberId {
    pub(crate) fn random() -> Self {
        // Small enough to survive a trip through JSON's doubles.
        Self(rand::random::<u64>() >> 16)
    }
}

impl From<u64> for MemberId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012x}", self.0)
    }
}

/// Drawn when a cluster forms. Logs of different group ids share positions but not history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupId(pub u64);

/// Drawn each time that a member starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunId(pub u64);

/// What we put in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Starts the next [`Term`].
    Begin,
    /// The owner's command; void unless `term` is the one begun last.
    Command { term: Term, bytes: Bytes },
    /// The first of a cluster founded from one surviving log: raises the [`Term`] to at least
    /// `term_min`, and applies the owner's command.
    Recovered { term_min: Term, command: Bytes },
    /// One step in a change of witnesses.
    Witnesses(Box<WitnessLists>),
}

impl Record {
    /// Roughly the room it takes in memory.
    pub fn weight(&self) -> usize {
        match self {
            Self::Begin | Self::Witnesses(_) => OVERHEAD_BYTES,
            Self::Command { bytes, .. } | Self::Recovered { command: bytes, .. } => {
                OVERHEAD_BYTES + bytes.len()
            }
        }
    }
}

const OVERHEAD_BYTES: usize = 128;

pub(crate) fn entry_weight(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(record) => record.weight(),
        _ => OVERHEAD_BYTES,
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Begin => write!(f, "begin"),
            Self::Recovered { .. } => write!(f, "recovered"),
            Self::Witnesses(_) => write!(f, "witnesses"),
            Self::Command { term, bytes } => write!(f, "{} bytes in term {term}", bytes.len()),
        }
    }
}

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Record,
        R = (),
        NodeId = MemberId,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, MemberId>,
);

pub(crate) type Raft = openraft::Raft<Types, crate::machine::Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Image>;

/// The contents of a snapshot.
#[derive(Clone)]
pub(crate) struct Image {
    pub term: Term,
    pub witnesses: WitnessLists,
    pub state: Bytes,
}
