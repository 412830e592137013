//! The log's records, and openraft's generic types made concrete.

use bytes::Bytes;
use derive_more::Display;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rejoin::{History, WitnessLists};
use crate::{MemberId, RunId, Seat, Term};

/// What we put in the log.
#[derive(Clone, Debug, Display, Serialize, Deserialize)]
#[display("a record of {} bytes", self.weight())]
pub(crate) enum Record {
    /// Starts the next [`Term`], which this run of a member leads.
    Begin(RunId),
    /// The owner's command; void unless `term` is the one begun last.
    Command { term: Term, bytes: Bytes },
    /// The first of a cluster founded from one surviving log: makes the [`Term`] jump, and applies
    /// the owner's command.
    Recovered { command: Bytes },
    /// One step in a change of witnesses.
    Witnesses(Box<WitnessLists>),
}

impl Record {
    /// Roughly the room it takes in memory.
    pub fn weight(&self) -> usize {
        match self {
            Self::Begin(_) | Self::Witnesses(_) => OVERHEAD_BYTES,
            Self::Command { bytes, .. } | Self::Recovered { command: bytes } => {
                OVERHEAD_BYTES + bytes.len()
            }
        }
    }
}

const OVERHEAD_BYTES: usize = 128;
const FINGERPRINT_BYTES: usize = 1024;

pub(crate) fn entry_weight(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(record) => record.weight(),
        _ => OVERHEAD_BYTES,
    }
}

/// Tells apart two commands at one position. It reads only their start, which has the time of each.
pub(crate) fn entry_fingerprint(entry: &Entry) -> u64 {
    match &entry.payload {
        openraft::EntryPayload::Normal(Record::Command { bytes, .. }) => {
            xxh3_64_with_seed(&bytes[..bytes.len().min(FINGERPRINT_BYTES)], bytes.len() as u64)
        }
        _ => 0,
    }
}

/// The run of the leader that appended `entry`, if the entry names it.
pub(crate) fn entry_run(entry: &Entry) -> Option<RunId> {
    match entry.payload {
        openraft::EntryPayload::Normal(Record::Begin(run)) => Some(run),
        _ => None,
    }
}

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Record,
        R = (),
        NodeId = MemberId,
        Node = Seat,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, MemberId>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Image>;

/// The contents of a snapshot.
#[derive(Clone)]
pub(crate) struct Image {
    pub term: Term,
    pub witnesses: WitnessLists,
    pub history: History,
    pub state: Bytes,
}
