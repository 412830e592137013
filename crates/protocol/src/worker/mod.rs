//! Between a worker and the leader.
//!
//! The worker sends [`Hello`]. A controller that does not lead answers `NotLeader` and hangs up.

mod orders;
mod reports;

pub use orders::{
    Entry, GhostZones, Grant, Instance, Join, Lease, Order, PackRead, Patch, Plan, SavedField,
    Secured, Shard, ShardWrite, StoreSet, ToWorker,
};
pub use reports::{
    Cause, FromWorker, Hello, KernelHistory, Loads, PartitionLoad, ProbeReply, Report, RunningTask,
    Wait, WorkerFault, WorkerInfo,
};
