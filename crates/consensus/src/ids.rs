//! The names of members, terms and positions in the log.

use derive_more::{Display, From};
use openraft::vote::leader_id_std::CommittedLeaderId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Where a controller listens, as `host:port`. Every member must spell it the same way.
pub type Address = String;

/// Numbers the periods of leadership: 1, 2, 3 and so on, each with one leader.
///
/// It is not Raft's term. A leader that loses its quorum and finds it again keeps its Raft term,
/// but starts a new `Term`.
pub type Term = u64;

/// Names one voter. A controller that starts with an empty folder draws a new one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Display,
    From,
    Serialize,
    Deserialize,
)]
#[display("{_0:012x}")]
pub struct MemberId(u64);

impl MemberId {
    pub(crate) fn random() -> Self {
        // Small enough to survive a trip through JSON's doubles.
        Self(rand::random::<u64>() >> 16)
    }
}

/// Drawn when a cluster forms. Logs of different group ids share positions but not history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    /// Whether this cluster was recovered from a log of `other` before format 4. The upper half of such
    /// an id names the one that was given up. Later groups have a [`crate::rejoin::Standing`] instead.
    pub(crate) fn succeeds(self, other: Self) -> bool {
        self != other && self.0 >> 32 == other.0 & u64::from(u32::MAX)
    }
}

/// Drawn each time that a member starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// Names one witness's file. A node that has lost the file draws a new one, and so is not
/// mistaken for a witness that was never told anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WitnessId(pub u64);

impl WitnessId {
    /// Whether this is that witness, or a copy of it, on a machine of any name.
    pub(crate) fn has_file_of(self, other: Self) -> bool {
        self.0 >> 32 == other.0 >> 32
    }

    /// The id under which this file counts on `machine`. Copies of one file, as in a machine image,
    /// must not answer for each other. Doing this twice changes nothing more.
    pub(crate) fn on(self, machine: &str) -> Self {
        Self(self.0 >> 32 << 32 | xxh3_64(machine.as_bytes()) >> 32)
    }
}

/// What the log says of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Where it listens.
    pub addr: Address,
    /// The address whose voting slot it was given, if it is no founder.
    pub replaced: Option<Address>,
}

impl Seat {
    /// That of a founder.
    pub fn new(addr: impl ToString) -> Self {
        Self { addr: addr.to_string(), replaced: None }
    }
}

/// A position in the log.
pub type LogId = openraft::LogId<CommittedLeaderId<u64>>;

/// The voters and learners, and the entry that named them.
pub type Membership =
    openraft::StoredMembership<CommittedLeaderId<u64>, openraft::Membership<MemberId, Seat>>;
