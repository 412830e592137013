//! Witnesses: a few nodes that remember how far the log has come.
//!
//! A witness stores no entries, only the highest Raft term and log position that it has been told.
//! That is enough for a restarted controller to find out whether the logs within its reach are
//! complete. `journal/witnesses.md` has the safety argument.
//!
//! - `list`: which nodes are witnesses, and how many of them make a quorum.
//! - `service`: the part that runs on a node.
//! - `pool`: a controller's connections to them.
//! - `selection`: how the leader keeps the list up to date.
//! - `peer_liveness`: how it finds out which voters are gone.

mod list;
mod peer_liveness;
mod pool;
pub(crate) mod selection;
mod service;

use serde::{Deserialize, Serialize};

pub(crate) use list::{WitnessList, WitnessLists, WitnessReplies};
pub(crate) use pool::WitnessPool;
pub use service::{WitnessConfig, serve_witness};

use crate::Address;
use crate::admission::CatchUpPoint;
use crate::types::GroupId;

/// Names one witness's file. A node that has lost the file draws a new one, and so is not
/// mistaken for a witness that was never told anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WitnessId(pub u64);

/// A node's first message to a controller.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessHello {
    pub id: WitnessId,
    pub machine: String,
}

/// A controller's only request. The witness raises its durable record for `group_id` to `mark`, and
/// answers with that record. A mark that raises nothing makes it a read, or a ping.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WitnessQuery {
    pub group_id: GroupId,
    pub mark: CatchUpPoint,
    /// The members' addresses, from which the witness learns of replacements.
    pub controllers: Vec<Address>,
    /// If no further query comes within this time, the witness should dial again.
    pub silence_max_ms: u64,
}
