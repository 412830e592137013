//! A job's progress, for threads other than the driver's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use stencil_model::Iteration;

/// Notices that nobody takes are dropped beyond this many, oldest first.
const NOTICES_MAX: usize = 256;

/// How far a job has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many iterations are committed. It never falls.
    pub iterations: Iteration,
    /// How many the driver said to expect.
    pub expected: Option<Iteration>,
    /// The worker cores that the job holds, spares included; none in the reference run.
    pub cores: u32,
    /// Whether there will be no more updates, because the job has ended or the driver has left it.
    pub ended: bool,
}

/// Watches one job. Clones watch the same one, and may outlive it.
#[derive(Clone, Debug, Default)]
pub struct Monitor(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    progress: Mutex<Progress>,
    changed: Condvar,
    notices: Mutex<VecDeque<String>>,
}

impl Monitor {
    /// How far the job has come.
    pub fn progress(&self) -> Progress {
        *self.0.progress.lock()
    }

    /// The progress once it differs from `seen`, or after `timeout`.
    pub fn wait_for_change(&self, seen: &Progress, timeout: Duration) -> Progress {
        let mut progress = self.0.progress.lock();
        self.0.changed.wait_while_for(&mut progress, |progress| progress == seen, timeout);
        *progress
    }

    /// What the user should hear and has not yet, such as that no checkpoint can be saved.
    pub fn take_notices(&self) -> Vec<String> {
        self.0.notices.lock().drain(..).collect()
    }

    /// Says how many iterations to expect, for progress bars and the job's status.
    pub fn expect(&self, iterations: Option<Iteration>) {
        self.update(|progress| progress.expected = iterations);
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut Progress)) {
        change(&mut self.0.progress.lock());
        self.0.changed.notify_all();
    }

    pub(crate) fn notify(&self, notice: String) {
        let mut notices = self.0.notices.lock();
        if notices.len() == NOTICES_MAX {
            notices.pop_front();
        }
        notices.push_back(notice);
    }
}
