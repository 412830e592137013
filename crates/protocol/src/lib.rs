//! The messages that Stencil's processes exchange, and the stamps on them.
//!
//! It also holds what both ends of a connection must compute alike: the encodings of records and
//! exports, the cluster's timeouts, and the wording of events. It does no I/O.
//!
//! There is one module for each kind of connection. A connection delivers in order until it breaks,
//! and every protocol starts afresh on a new one.

pub mod account;
pub mod client;
mod core_time;
mod domain;
pub mod environment;
pub mod export;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod grain;
mod ids;
pub mod node;
pub mod peer;
pub mod record;
pub mod status;
pub mod status_snapshot;
mod timeouts;
pub mod trace;
pub mod words;
pub mod worker;

pub use core_time::CoreTime;
pub use domain::{CorrelatedLoss, FailureDomain};
pub use grain::{GrainTuning, TileCellsMax};
pub use ids::*;
pub use stencil_placement::{Epoch, RankId};
pub use timeouts::{InvalidTimeouts, Timeouts};

/// How fast one machine is assumed to send to another, until that has been measured.
pub const ASSUMED_BYTES_PER_MS: u64 = 100_000;

/// The size of a message on the wire, without framing.
pub fn encoded_len(message: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).unwrap_or(0)
}
