//! A job's progress, for threads other than the driver's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use stencil_model::Iteration;

/// Notices that nobody takes are dropped beyond this, oldest first. After a reconnection, all the
/// lines that the leader has kept come at once.
const NOTICE_BYTES_MAX: usize = 16 << 20;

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
    notices: Mutex<Notices>,
}

#[derive(Debug, Default)]
struct Notices {
    texts: VecDeque<String>,
    bytes: usize,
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
        std::mem::take(&mut *self.0.notices.lock()).texts.into()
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
        let size = |text: &String| size_of::<String>() + text.len();
        let mut notices = self.0.notices.lock();
        notices.bytes += size(&notice);
        while notices.bytes > NOTICE_BYTES_MAX
            && let Some(oldest) = notices.texts.pop_front()
        {
            notices.bytes -= size(&oldest);
        }
        notices.texts.push_back(notice);
    }
}
