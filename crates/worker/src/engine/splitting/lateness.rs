//! Measures how much of a worker's time goes to waiting for halos.

use std::time::Duration;

use super::TUNING;

/// Whether a worker's cores wait for halos so much that computing edges twice is worth it.
#[derive(Default)]
pub struct HaloLateness {
    /// Moving sums over recent tasks, in seconds.
    waited: f32,
    worked: f32,
    is_high: bool,
}

impl HaloLateness {
    /// One long pause, such as for the driver, counts for no more than this many tasks.
    const WAIT_TASKS_MAX: f32 = 8.0;

    /// Notes a task that took `elapsed`, whose core had first `waited` for its halos.
    pub fn add(&mut self, waited: Duration, elapsed: Duration) {
        let (kept, elapsed) = (1.0 - 1.0 / TUNING.tasks_remembered, elapsed.as_secs_f32());
        self.worked = self.worked * kept + elapsed;
        let typical = elapsed.max(self.worked / TUNING.tasks_remembered);
        self.waited = self.waited * kept + waited.as_secs_f32().min(typical * Self::WAIT_TASKS_MAX);
        let limit = if self.is_high { TUNING.waiting_to_stop } else { TUNING.waiting_to_begin };
        self.is_high = self.waited > limit * (self.waited + self.worked);
    }

    pub fn is_high(&self) -> bool {
        self.is_high
    }
}
