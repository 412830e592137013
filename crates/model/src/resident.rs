//! Kernels whose state lives outside their fields, as an MPI rank's lives in its process
//! (`journal/mpi-ranks.md`).

use std::time::Duration;

use crate::{Buffer, FieldId, KernelError, PartitionId};

/// Holds one field of one partition in a live form, from task to task. It is dropped when the
/// partition moves away or is rolled back.
pub trait Resident: Send + Sync {
    /// The field that it stands for. Each launch that changes it must write that field.
    fn field(&self) -> FieldId;

    /// The field's contents, for a checkpoint or a move.
    fn save(&self) -> Result<Buffer, KernelError>;

    /// About how large those are. It is asked often, so it must be quick.
    fn bytes(&self) -> u64;

    /// For how long it has computed since this was last asked. That counts as its task's time.
    fn take_busy(&self) -> Duration;
}

/// Lists a worker's partitions whose residents are computing, and not waiting for others.
pub type Computing = Box<dyn Fn() -> Vec<PartitionId> + Send>;

/// The other workers of a job's attempt, as a task sees them. They are named by their ranks' numbers.
pub trait Peers {
    /// The worker that holds a partition, or `None` if this one does. Partition 0 must be the neighbour of
    /// all others, and an earlier task of the iteration must have run there.
    fn worker_of(&self, partition: PartitionId) -> Option<u32>;

    /// Sends a frame. Those for one worker arrive in order, unless the attempt ends.
    fn send(&mut self, worker: u32, frame: &[u8]);

    /// Adds the frames that have come for this worker.
    fn receive(&mut self, frames: &mut Vec<Buffer>);

    /// Lets the worker see which residents compute, which their tasks do not show.
    fn show_computing(&mut self, _: Computing) {}

    /// Whether the attempt has ended, so that the task's outcome will be dropped.
    fn is_abandoned(&self) -> bool;
}
