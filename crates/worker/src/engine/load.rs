//! What tasks cost, and what that says about how long their halos can wait.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, KernelId};
use stencil_protocol::worker::PartitionLoad;

/// A partition with less [slack](WorkerLoad::slack) than this is *tight*: it sets the worker's pace.
pub const TIGHT_SLACK: f32 = 0.6;

/// One partition's measured task times.
#[derive(Default, Serialize, Deserialize)]
pub struct Load {
    iteration: Iteration,
    so_far_ns: u64,
    /// A moving average of its task time in one iteration.
    average_ns: u64,
    samples: u32,
    /// How long each kernel took last time, by [`KernelId`].
    latest: Vec<Option<Duration>>,
}

impl Load {
    const SAMPLES_MAX: u32 = 8;

    pub fn add(&mut self, iteration: Iteration, kernel: Option<KernelId>, elapsed: Duration) {
        if iteration != self.iteration && self.so_far_ns > 0 {
            // The second sample replaces the first, which paid for loading and for fresh memory.
            let weight = u64::from(self.samples.clamp(1, Self::SAMPLES_MAX));
            self.average_ns = (self.average_ns * (weight - 1) + self.so_far_ns) / weight;
            (self.so_far_ns, self.samples) = (0, self.samples.saturating_add(1));
        }
        self.iteration = iteration;
        self.so_far_ns += elapsed.as_nanos() as u64;
        if let Some(kernel) = kernel {
            self.latest.resize(self.latest.len().max(kernel.index() + 1), None);
            self.latest[kernel.index()] = Some(elapsed);
        }
    }

    /// Lets measurements on a new machine replace those from the old one.
    pub fn restart(&mut self) {
        self.samples = 0;
    }

    pub fn iteration_ns(&self) -> u64 {
        if self.average_ns == 0 { self.so_far_ns } else { self.average_ns }
    }

    pub fn latest(&self, kernel: KernelId) -> Option<Duration> {
        self.latest.get(kernel.index()).copied().flatten()
    }
}

/// The sum of the loads of a worker's partitions.
pub struct WorkerLoad {
    cores: u32,
    iteration_ns: u64,
    pub state_bytes: u64,
}

impl WorkerLoad {
    pub fn new(cores: u32) -> Self {
        Self { cores, iteration_ns: 0, state_bytes: 0 }
    }

    pub fn add(&mut self, load: PartitionLoad) {
        self.iteration_ns += load.iteration_ns;
        self.state_bytes += load.state_bytes;
    }

    pub fn remove(&mut self, load: PartitionLoad) {
        self.iteration_ns -= load.iteration_ns;
        self.state_bytes -= load.state_bytes;
    }

    /// A partition's time, as a share of what each core would have if the load were shared evenly.
    pub fn stage_share(&self, load: &Load) -> f32 {
        load.iteration_ns() as f32 * self.cores as f32 / self.iteration_ns.max(1) as f32
    }

    /// How long a partition can wait, for each unit of time that it runs, before it holds the
    /// worker up. With 20 equal partitions on 8 cores, that is 1.5.
    pub fn slack(&self, load: &Load) -> f32 {
        let if_always_running = load.iteration_ns().max(1) as f32 * self.cores as f32;
        (self.iteration_ns as f32 / if_always_running - 1.0).max(0.0)
    }
}
