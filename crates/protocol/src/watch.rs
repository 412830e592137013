//! What is gathered about a job only while somebody asks: surveys and traces.

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, PartitionId};

use crate::status::{Event, JobStatus};
use crate::*;

/// The most tasks that one trace holds, over all workers.
pub const SPANS_MAX: u32 = 1 << 20;
/// The longest window of a trace.
pub const TRACE_MS_MAX: u32 = 600_000;

/// What the asker has from its last survey, and so need not be sent again.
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
pub struct Survey {
    /// What to pass next time.
    pub known: Known,
    /// The leader's wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// The job.
    pub status: JobStatus,
    /// Where its core-time went in the last second or so.
    pub recent: CoreTime,
    /// For each of the status's workers, the thousandths of that time that it spent in tasks.
    pub busy: Vec<u16>,
    /// Where the partitions are, unless that is known.
    pub map: Option<Map>,
    /// Newly measured task times of an iteration, in nanoseconds.
    pub loads: Vec<(PartitionId, u64)>,
    /// The new events.
    pub events: Vec<Event>,
}

/// Where a job's partitions are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// The tiles on each axis of a grid that holds every partition; or empty, if there is none.
    pub grid: Vec<u32>,
    /// Each worker's partitions.
    pub shares: Vec<(WorkerName, Vec<PartitionId>)>,
}

/// Which tasks to trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// It opens when a worker first runs a task of this iteration or a later one.
    pub from: Iteration,
    /// It closes this much later.
    pub duration_ms: u32,
}

/// The tasks that one worker ran in a window.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// When the window opened by the worker's wall clock, in microseconds since 1970.
    pub opened_us: u64,
    /// The names that the spans point to.
    pub kernels: Vec<String>,
    /// The tasks, as they ended.
    pub spans: Vec<Span>,
    /// Whether the buffer filled up before the window closed.
    pub is_cut_short: bool,
}

/// One task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The worker's core that ran it.
    pub core: u32,
    /// An index into [`Trace::kernels`].
    pub kernel: u32,
    /// Its partition.
    pub partition: PartitionId,
    /// Its iteration.
    pub iteration: Iteration,
    /// From the window's opening to its start.
    pub start_ns: u64,
    /// How long it took.
    pub duration_ns: u64,
}
