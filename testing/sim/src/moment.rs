//! What faults and scenarios can lie in wait for.

use stencil_model::Iteration;
use stencil_protocol::status::Event;

use crate::Pid;

/// Something that has just happened, at which a fault would be most awkward.
#[derive(Clone, Debug)]
pub enum Moment {
    /// This leader proposed an entry, which is not yet committed.
    Proposed(Pid, Entry),
    /// An entry is committed, and no controller has applied it.
    Committed(Entry),
    /// That entry made this event.
    Event(Event),
    /// This worker began a task of this iteration.
    Task(Pid, Iteration),
    /// This worker was sent this frame by another.
    Frame(Pid, Vec<u8>),
    /// A message of this size went between a controller and a worker.
    Control(usize),
    /// The leader sent this worker a patch.
    PatchSent(Pid),
    /// The first worker sent the second a partition.
    PartitionTransfer(Pid, Pid),
    /// This worker began to read a checkpoint.
    Restoring(Pid),
}

/// The kinds of log entry that faults lie in wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Entry {
    Request,
    Patch,
    Checkpoint,
    Acknowledge,
    Rollback,
    Other,
}
