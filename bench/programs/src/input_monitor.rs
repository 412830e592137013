//! Tells from inside a worker when and where a job went on after a rollback.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use stencil_client::model::Iteration;

/// Kernels print a [`FirstTask`] only where this environment variable is set.
pub const INPUT_MONITOR: &str = "STENCIL_WITNESS";
/// Starts the line.
pub const FIRST_TASK: &str = "FIRST TASK";

/// The first task of a kernel since it was loaded, as it is again after each rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstTask {
    /// The program's.
    pub seed: u64,
    /// The task's.
    pub iteration: Iteration,
    /// When it began, in microseconds since 1970.
    pub at_us: u64,
}

impl std::str::FromStr for FirstTask {
    type Err = ();

    fn from_str(line: &str) -> Result<Self, ()> {
        let mut numbers = line.strip_prefix(FIRST_TASK).ok_or(())?.split_whitespace();
        let mut next = || numbers.next().and_then(|number| number.parse().ok()).ok_or(());
        Ok(Self { seed: next()?, iteration: Iteration(next()?), at_us: next()? })
    }
}

/// Belongs to one loading of a kernel.
pub struct InputMonitor {
    seed: u64,
    has_spoken: AtomicBool,
}

impl InputMonitor {
    /// For the program with this seed.
    pub fn new(seed: u64) -> Self {
        Self { seed, has_spoken: std::env::var_os(INPUT_MONITOR).is_none().into() }
    }

    /// Call it at the start of each task.
    pub fn see(&self, iteration: Iteration) {
        if !self.has_spoken.swap(true, Ordering::Relaxed) {
            let at_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
            // One write, so that no other thread's line gets into it.
            let line = format!("{FIRST_TASK} {} {iteration} {at_us}\n", self.seed);
            eprint!("{line}");
        }
    }
}
