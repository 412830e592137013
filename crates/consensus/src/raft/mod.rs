//! openraft's storage, state machine and connections. None of it knows about old disks.
//!
//! - `store`: the folder, the log and the snapshot.
//! - `messages`, `link`: what members say to each other, and a connection to say it on.
//! - `proposer`, `machine`, `leadership`: from proposals to the owner's updates.
//! - `leadership_transfer`: when a leader that others cannot reach should step down.

pub(crate) mod leadership;
pub(crate) mod leadership_transfer;
pub(crate) mod link;
pub(crate) mod machine;
pub(crate) mod messages;
pub(crate) mod proposer;
pub(crate) mod store;
pub(crate) mod types;
