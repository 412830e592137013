//! Witnesses: a few nodes that remember how far the log has come.
//!
//! A witness stores no entries, only the highest Raft term and log position that it has been told,
//! and the last entry that it knows to be committed.
//! That is enough for a restarted controller to find out whether the logs within its reach are
//! complete. `journal/witnesses.md` has the safety argument.
//!
//! `service` runs on a node, and `pool` is a controller's connections to the nodes.

mod messages;
mod pool;
mod service;

pub(crate) use messages::{WitnessHello, WitnessQuery, WitnessRecord};
pub(crate) use pool::WitnessPool;
pub use service::{WitnessConfig, serve_witness};
