//! The controllers' replicated log: Raft (openraft) over redb. It knows nothing about scheduling.
//!
//! The owner opens a [`Log`], hands it the connections of other controllers, and reads
//! [`Update`]s in order. Its state is a function of those updates alone, so it needs no locks.
//!
//! - `store`: the folder, the log and the snapshot; `compaction` says when one is taken.
//! - `rpc`: what members say to each other.
//! - `machine`, `leadership`, `proposer`: from proposals to updates.
//! - `admission`, `rejoin`, `membership`: who may vote, given that any disk may be empty or old
//!   (`journal/old-disks.md`).
//! - `certify`, `witness`: the evidence that lets a majority restart without the rest
//!   (`journal/witnesses.md`).
//! - `leadership_transfer`: a leader that others cannot reach steps down.
//! - `recover`: a new cluster from one surviving log.
//! - `member`: ties these together.

mod admission;
mod certify;
mod compaction;
mod config;
mod error;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod leadership;
mod leadership_transfer;
mod log;
mod machine;
mod member;
mod membership;
mod proposer;
mod recover;
mod rejoin;
mod rpc;
mod status;
mod store;
#[cfg(test)]
mod tests;
mod types;
mod update;
mod witness;

pub use config::{Compaction, Config, Timing};
pub use error::{OpenError, ProposeError, ReplaceError};
pub use leadership::COMMAND_BYTES_MAX;
pub use leadership_transfer::Callers;
pub use log::Log;
pub use recover::recover;
pub use status::{MemberStatus, Role, Status, Waiting};
pub use types::{Address, MemberId, Term};
pub use update::{SnapshotReply, Update};
pub use witness::{WitnessConfig, serve_witness};
