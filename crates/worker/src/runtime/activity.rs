//! What each core is running, for threads that cannot wait for the engine to learn of it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_utils::CachePadded;
use stencil_protocol::JobId;

const NO_JOB: u64 = u64::MAX;

/// For each core, the job whose kernel it is in.
pub struct Activity(Vec<CachePadded<AtomicU64>>);

impl Activity {
    pub fn new(cores: usize) -> Self {
        Self((0..cores).map(|_| AtomicU64::new(NO_JOB).into()).collect())
    }

    pub fn begin(&self, core: usize, job: JobId) {
        self.0[core].store(job.0, Relaxed);
    }

    pub fn end(&self, core: usize) {
        self.0[core].store(NO_JOB, Relaxed);
    }

    /// The job of each kernel that is running.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.0.iter().map(|core| core.load(Relaxed)).filter(|&job| job != NO_JOB).map(JobId)
    }
}
