//! Evens out measured load.

use stencil_model::{PartitionId, Structure};

use crate::{Epoch, MemberId, Placement, Rearrangement};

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

/// Decides when and what to move. It gives no advice yet.
#[derive(Debug, Default)]
pub struct Balancer {}

impl Balancer {
    /// Takes a member's total task time so far, and the size of its partitions.
    pub fn on_report(&mut self, _now_ms: u64, _member: MemberId, _busy_us: u64, _bytes: u64) {}

    /// Takes a member's answer to [`Advice::Measure`].
    pub fn on_loads(&mut self, _member: MemberId, _costs: Vec<Cost>) {}

    /// What to do now, if anything.
    pub fn poll(&mut self, _: u64, _: Pace, _: &Placement, _: &Structure) -> Option<Advice> {
        None
    }
}
