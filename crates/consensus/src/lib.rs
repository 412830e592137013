//! The controllers' replicated log: Raft (openraft) over redb. It knows nothing about scheduling.
//!
//! The owner opens a [`Log`], hands it the connections of other controllers, and reads
//! [`Update`]s in order. Its state is a function of those updates alone, so it needs no locks.
//!
//! Each folder uses only those above it here.
//!
//! - `rejoin`: who may vote and when a promise counts, given that any disk may be empty or old.
//! - `raft`: openraft's storage, state machine and connections.
//! - `witness`: the nodes' records of how far the log has come.
//! - `member`: the tasks that tie these together.

mod config;
mod error;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod ids;
mod log;
mod member;
mod raft;
pub mod rejoin;
mod status;
#[cfg(test)]
mod tests;
mod update;
mod witness;

pub use config::{Compaction, Config, Timing};
pub use error::{OpenError, ProposeError, ReplaceError};
pub use ids::{Address, GroupId, LogId, MemberId, Membership, RunId, Seat, Term, WitnessId};
pub use log::Log;
pub use member::recover::recover;
pub use raft::leadership::COMMAND_BYTES_MAX;
pub use raft::leadership_transfer::Callers;
pub use raft::store::folder::check_format;
pub use status::{Role, Status, Waiting};
pub use update::{SnapshotReply, Update};
pub use witness::{WitnessConfig, serve_witness};
