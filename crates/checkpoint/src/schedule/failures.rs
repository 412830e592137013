//! Estimates the time between a job's failures (`journal/churn.md`).

use std::collections::VecDeque;

/// A machine is presumed to fail once a month, until the job shows worse.
const MACHINE_MTBF_MS: f64 = 30.0 * 24.0 * 3_600_000.0;
/// That presumption counts as this much observation, so one early failure does not overturn it.
const PRIOR_OBSERVED_MS: f64 = 900_000.0;
/// The recent rate is estimated from at most this many failures.
const RECENT_MAX: usize = 4;
/// Rollbacks that follow a failure this closely are part of it.
const SAME_FAILURE_MS: i128 = 5_000;

/// A job's rollbacks. The long run gives a steady estimate, and the last few give a quick one.
#[derive(Clone, Debug)]
pub struct Failures {
    watched_since_ms: i128,
    rollbacks: u32,
    /// The times of the latest failures, newest first. They may be before the clock's zero.
    recent: VecDeque<i128>,
}

impl Failures {
    pub fn new(now_ms: u64) -> Self {
        Self { watched_since_ms: now_ms.into(), rollbacks: 0, recent: VecDeque::new() }
    }

    /// Notes a rollback, which may be from before the job was watched. Give the oldest first.
    pub fn on_rollback(&mut self, at_ms: i128) {
        self.rollbacks += 1;
        self.watched_since_ms = self.watched_since_ms.min(at_ms);
        if self.recent.front().is_none_or(|latest_ms| at_ms - latest_ms >= SAME_FAILURE_MS) {
            self.recent.truncate(RECENT_MAX - 1);
            self.recent.push_front(at_ms);
        }
    }

    /// The mean time between failures: the shorter of the two estimates.
    pub fn mean_gap_ms(&self, now_ms: u64, machines: u32) -> f64 {
        let prior_ms = MACHINE_MTBF_MS / f64::from(machines.max(1));
        let watched_ms = (i128::from(now_ms) - self.watched_since_ms).max(0) as f64;
        let failures = PRIOR_OBSERVED_MS / prior_ms + f64::from(self.rollbacks);
        let long_run_ms = ((PRIOR_OBSERVED_MS + watched_ms) / failures).min(prior_ms);
        self.recent_gap_ms(now_ms).map_or(long_run_ms, |ms| long_run_ms.min(ms as f64))
    }

    /// The least mean of the last one, two or three gaps, so that the second failure of a wave is
    /// enough to show it. The time since the latest failure replaces the oldest gap once it is the
    /// longer, and the estimate is never below that time, so it rises again when failures stop.
    pub fn recent_gap_ms(&self, now_ms: u64) -> Option<u64> {
        let mean = |gaps: usize| {
            let closed_ms = self.recent[0] - self.recent[gaps];
            let open_ms = i128::from(now_ms) - self.recent[gaps - 1];
            let calm_ms = i128::from(now_ms) - self.recent[0];
            (closed_ms.max(open_ms) / gaps as i128).max(calm_ms).try_into().unwrap_or(u64::MAX)
        };
        (1..self.recent.len()).map(mean).min()
    }
}
