//! A worker's total load, and what it says about how long one partition can wait.

use std::time::Duration;

/// About how much a core can keep in its caches.
const CACHED_BYTES_MAX: u64 = 16 << 20;
/// A core reads another's cache at about 12 bytes a nanosecond. But a partition that changes cores
/// displaces another, and both pay (`journal/core-affinity.md`).
const BYTES_PER_NS: u64 = 4;

/// A partition with less [slack](WorkerLoad::slack) than this is *tight*: it sets the worker's pace.
pub const TIGHT_SLACK: f32 = 0.6;

/// What one partition costs, or several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The task time in an average iteration.
    pub iteration_ns: u64,
    /// The size of the fields.
    pub state_bytes: u64,
}

/// The sum of the loads of a worker's partitions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct WorkerLoad {
    cores: u32,
    total: Load,
}

impl WorkerLoad {
    pub fn new(cores: u32) -> Self {
        Self { cores, total: Load::default() }
    }

    pub fn total(&self) -> Load {
        self.total
    }

    /// Adds a change in some partitions' loads. A decrease is a number that has wrapped around.
    pub fn add(&mut self, change: Load) {
        self.total.iteration_ns = self.total.iteration_ns.wrapping_add(change.iteration_ns);
        self.total.state_bytes = self.total.state_bytes.wrapping_add(change.state_bytes);
    }

    /// The time that is lost if a partition of this size changes cores. It is nothing if the worker's
    /// partitions do not fit in the caches.
    pub fn core_change_cost(&self, state_bytes: u64) -> Duration {
        let is_cached = self.total.state_bytes <= CACHED_BYTES_MAX * u64::from(self.cores);
        Duration::from_nanos(if is_cached { state_bytes / BYTES_PER_NS } else { 0 })
    }

    /// A partition's time, as a share of what each core would have if the load were shared evenly.
    pub fn stage_share(&self, iteration_ns: u64) -> f32 {
        iteration_ns.max(1) as f32 * self.cores as f32 / self.total.iteration_ns.max(1) as f32
    }

    /// How long a partition can wait, for each unit of time that it runs, before it holds the
    /// worker up. With 20 equal partitions on 8 cores, that is 1.5.
    pub fn slack(&self, iteration_ns: u64) -> f32 {
        (self.stage_share(iteration_ns).recip() - 1.0).max(0.0)
    }
}
