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

    /// Replaces one partition's term of the sum.
    pub fn update(&mut self, term: &mut Load, new: Load) {
        let old = std::mem::replace(term, new);
        self.total.iteration_ns = self.total.iteration_ns - old.iteration_ns + new.iteration_ns;
        self.total.state_bytes = self.total.state_bytes - old.state_bytes + new.state_bytes;
    }

    /// The time that is lost if one of so many `partitions` changes cores. It is nothing if they do
    /// not fit in the caches.
    pub fn core_change_cost(&self, partitions: usize) -> Duration {
        let bytes = self.total.state_bytes;
        let cached = if bytes <= CACHED_BYTES_MAX * u64::from(self.cores) { bytes } else { 0 };
        Duration::from_nanos(cached / partitions.max(1) as u64 / BYTES_PER_NS)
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
