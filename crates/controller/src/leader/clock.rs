//! The leader's time.

use stencil_protocol::Timeouts;

use crate::Now;

/// A longer gap between ticks is a pause of this process, and counts as no more than this.
const STEP_MAX_US: u64 = 250_000;

/// The time as of the latest tick, and the limits that it is held against.
#[derive(Clone, Copy, Default)]
pub(super) struct Clock {
    /// The time for which this leader has been running. All silences are measured by it, so neither a
    /// new leader nor one that was paused declares a machine failed.
    pub us: u64,
    /// The same, in milliseconds.
    pub ms: u64,
    /// The time since 1970.
    pub wall_ms: u64,
    pub timeouts: Timeouts,
    last_tick_us: u64,
    /// Whether the cluster has had jobs, and so has nodes that are looking for this leader.
    is_successor: bool,
}

impl Clock {
    pub fn new(now: Now, timeouts: Timeouts, is_successor: bool) -> Self {
        let Now { monotonic_us: last_tick_us, wall_ms } = now;
        Self { us: 0, ms: 0, wall_ms, timeouts, last_tick_us, is_successor }
    }

    pub fn on_tick(&mut self, now: Now) {
        self.us += now.monotonic_us.saturating_sub(self.last_tick_us).min(STEP_MAX_US);
        (self.ms, self.wall_ms, self.last_tick_us) =
            (self.us / 1000, now.wall_ms, now.monotonic_us);
    }

    /// Whether a machine that is not connected is really away, and not just looking for this leader.
    pub fn has_heard_all(self) -> bool {
        !self.is_successor || self.ms >= self.timeouts.failure_ms()
    }
}
