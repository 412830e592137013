//! What the balancer is told, and what it advises.

use stencil_model::PartitionId;

use crate::{Epoch, MemberId, Rearrangement};

/// What one partition costs on the member that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cost {
    /// The partition.
    pub partition: PartitionId,
    /// Its task time in a recent iteration.
    pub iteration_ns: u64,
    /// The size of its fields.
    pub state_bytes: u64,
}

/// How far a job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// How many iterations are committed.
    pub iterations: u64,
    /// How many more the driver expects, if it has said.
    pub iterations_left: Option<u64>,
    /// Whether every patch so far is committed, and none is on its way to the log.
    pub settled: bool,
    /// Whether a checkpoint is on its way to the stores.
    pub saving: bool,
}

/// What the balancer wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// Ask these members what all their partitions cost.
    Measure(Vec<MemberId>),
    /// Make a patch.
    Rearrange {
        /// The epoch that it was planned for. At any other, drop it.
        base: Epoch,
        /// The moves.
        plan: Rearrangement,
        /// Why, for the job's events.
        reason: String,
    },
}
