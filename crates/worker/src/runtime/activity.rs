//! What each core is running, for threads that cannot wait for the engine to learn of it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use crossbeam_utils::CachePadded;
use stencil_model::PartitionId;
use stencil_protocol::JobId;

const NO_JOB: u64 = u64::MAX;

/// For each core, the job whose kernel it is in, and the partition of its latest kernel.
pub struct Activity(Vec<CachePadded<(AtomicU64, AtomicU32)>>);

impl Activity {
    pub fn new(cores: usize) -> Self {
        Self((0..cores).map(|_| (NO_JOB.into(), u32::MAX.into()).into()).collect())
    }

    pub fn begin(&self, core: usize, job: JobId, partition: PartitionId) {
        self.0[core].0.store(job.0, Relaxed);
        self.0[core].1.store(partition.0, Relaxed);
    }

    pub fn end(&self, core: usize) {
        self.0[core].0.store(NO_JOB, Relaxed);
    }

    /// Whether some core is in this partition's kernel, or ran that last. The engine also counts as running the
    /// tasks that only wait their turn in a batch.
    pub fn is_running(&self, partition: PartitionId) -> bool {
        self.0.iter().any(|core| core.1.load(Relaxed) == partition.0)
    }

    /// The job of each kernel that is running.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.0.iter().map(|core| core.0.load(Relaxed)).filter(|&job| job != NO_JOB).map(JobId)
    }
}
