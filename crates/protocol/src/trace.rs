//! When each of a job's tasks ran, recorded only while somebody asks.

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, PartitionId};

/// The most tasks that one trace holds, over all workers.
pub const SPANS_MAX: u32 = 1 << 20;

/// The longest window of a trace.
pub const TRACE_MS_MAX: u32 = 600_000;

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
