//! Frees cores from kernels that never return, once their job has gone.
//!
//! A thread cannot be stopped, so the process ends, and the node starts another.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use stencil_model::{Iteration, PartitionId};
use stencil_protocol::JobId;

use super::TaskObserver;

const IDLE: u64 = u64::MAX;

/// The job whose kernel a core is in, on a cache line of its own.
#[repr(align(128))]
struct Running(AtomicU64);

/// Notes which job each core works for, and passes the news on.
pub struct Cores {
    running: Vec<Running>,
    /// How long a task may run on after the worker has left its job.
    grace: Duration,
    next: Arc<dyn TaskObserver>,
}

impl Cores {
    pub fn new(cores: u32, grace: Duration, next: Arc<dyn TaskObserver>) -> Self {
        Self { running: (0..cores).map(|_| Running(IDLE.into())).collect(), grace, next }
    }

    /// Ends the process if a core has been working for another job than `assigned` since too long
    /// ago. Returns when that began, to be passed in next time.
    pub fn evict(&self, assigned: Option<JobId>, since: Option<Instant>) -> Option<Instant> {
        let mut jobs = self.running.iter().map(|running| running.0.load(Relaxed));
        let job = jobs.find(|&job| job != IDLE && Some(JobId(job)) != assigned)?;
        let since = since.unwrap_or_else(Instant::now);
        if since.elapsed() > self.grace {
            tracing::warn!(job, "a kernel of a job that this worker has left is still running");
            // Unlike `exit`, this waits for no lock that the kernel may hold, and blames no task.
            _ = rustix::process::kill_process(
                rustix::process::getpid(),
                rustix::process::Signal::KILL,
            );
        }
        Some(since)
    }
}

impl TaskObserver for Cores {
    fn begin(&self, core: usize, job: JobId, kernel: &str, partition: PartitionId, at: Iteration) {
        self.running[core].0.store(job.0, Relaxed);
        self.next.begin(core, job, kernel, partition, at);
    }

    fn end(&self, core: usize) {
        self.running[core].0.store(IDLE, Relaxed);
        self.next.end(core);
    }
}
