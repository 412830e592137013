//! A close look at a job, gathered only while somebody asks.

use serde::{Deserialize, Serialize};
use stencil_model::PartitionId;

use crate::CorrelatedLoss;
use crate::status::{Event, JobStatus};
use crate::*;

/// What the asker has from its last status snapshot, and so need not be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// The job.
    pub job: JobId,
    /// The leader that answered.
    pub term: Term,
    /// Which map it has.
    pub map: (Attempt, Epoch, u64),
    /// How many answers about loads that leader had had.
    pub loads: u64,
    /// The index of the next event.
    pub events: u64,
}

/// A close look at one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusSnapshot {
    /// What to pass next time.
    pub known: Known,
    /// The leader's wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// The job.
    pub status: JobStatus,
    /// Where its core-time went in the last second or so.
    pub recent: CoreTime,
    /// Where its time has gone, if it has run under this leader. A first snapshot leaves it out.
    pub account: Option<account::Account>,
    /// The kernels, the costliest first. Their times are from the workers that have answered
    /// since somebody began to watch.
    pub kernels: Vec<KernelTime>,
    /// The memory of the status's workers, the fullest first.
    pub memory: Vec<WorkerMemory>,
    /// Where the partitions are, unless that is known.
    pub map: Option<Map>,
    /// Newly measured task times of an iteration, in nanoseconds.
    pub loads: Vec<(PartitionId, u64)>,
    /// The new events.
    pub events: Vec<Event>,
    /// Whether an export is due or under way.
    pub is_exporting: bool,
    /// The iterations of the older checkpoints that the job keeps, each for an export after a loss.
    pub older_checkpoints: Vec<(CorrelatedLoss, u64)>,
}

/// What one kernel costs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KernelTime {
    /// Its name.
    pub kernel: String,
    /// Its task time in an average recent iteration, on an average worker, in nanoseconds.
    pub iteration_ns: u64,
}

/// One worker's memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerMemory {
    /// Its name.
    pub worker: String,
    /// The size of its partitions' fields.
    pub field_bytes: u64,
    /// The most that those may take.
    pub field_bytes_max: u64,
    /// All that its processes use, or zero until it has answered.
    pub resident_bytes: u64,
}

/// Where a job's partitions are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The tiles on each axis of a grid that holds every partition; or empty, if there is none.
    pub grid: Vec<u32>,
    /// Each worker's partitions.
    pub shares: Vec<(WorkerName, Vec<PartitionId>)>,
}
