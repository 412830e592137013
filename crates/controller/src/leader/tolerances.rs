//! How much delay the leader puts up with before it acts (`journal/stragglers.md`).

use stencil_protocol::Timeouts;

/// The times of straggler detection. They scale with the cluster's [`Timeouts`], and the figures
/// in the comments are for the default ones.
#[derive(Clone, Copy, Default)]
pub(super) struct Tolerances {
    /// How often the workers of a job that is not advancing are asked what they are doing: 5 s.
    pub probe_every_ms: u64,
    /// A task may always run this long after a probe first finds it: 15 s.
    pub task_min_ms: u64,

    /// A machine stutters if it loses too much of three consecutive windows of this length: 6 s.
    pub stutter_window_ms: u64,
    /// What a job may lose to an evicted machine between two commits, beside moving data: 12 s.
    pub eviction_stall_ms: u64,
    /// What it must first lose to a machine that only a rollback could replace: 40 s.
    pub exchange_stall_ms: u64,
    /// The shortest gap between a machine's messages that counts as lost time: 0.8 s.
    pub gap_min_ms: u64,
    /// The part of such a gap that may be ordinary delay: 0.4 s.
    pub gap_allowance_ms: u64,

    /// A worker looks for stalled links this often, and reckons their share of windows of this length: 0.2 s and 12 s.
    pub heartbeat_ms: u64,
    pub link_window_ms: u64,

    /// How long a rollback is held against a machine: 5 min.
    pub incident_memory_ms: u64,
    /// The length of a quarantine for a fault that cannot be tested for: 2 min.
    pub quarantine_ms: u64,
    /// After one link has broken, how long the other links of the same fault may take: 1.5 s.
    pub link_batch_ms: u64,
    /// How often the links of a quarantined machine are tested: 1 s.
    pub link_test_every_ms: u64,
    /// How long a successful test counts. One test may be late, but not two: 2.5 s.
    pub link_test_valid_ms: u64,
    /// How long machines may take to find a new leader, which until then readmits none: 3 s.
    pub reconnection_ms: u64,
    /// How long a machine must be healthy to end its first quarantine: 2 s.
    pub probation_first_ms: u64,
    /// The same for its second, which doubles with each further one, unless a queued job needs it: 30 s.
    pub probation_second_ms: u64,
    /// How long its links must work, at least, until a job that has rolled back gets further: 2 min.
    pub probation_in_replay_ms: u64,
    /// The longest probation. Quarantines that are longer ago than twice this are forgotten: 16 min.
    pub probation_max_ms: u64,
}

impl Tolerances {
    pub fn new(timeouts: Timeouts) -> Self {
        let (heartbeat, failure) = (timeouts.heartbeat_ms(), timeouts.failure_ms());
        Self {
            probe_every_ms: 5 * failure / 3,
            task_min_ms: 5 * failure,
            stutter_window_ms: 2 * failure,
            eviction_stall_ms: 4 * failure,
            exchange_stall_ms: 40 * failure / 3,
            gap_min_ms: 4 * heartbeat,
            gap_allowance_ms: 2 * heartbeat,
            heartbeat_ms: heartbeat.max(1),
            link_window_ms: 4 * failure,
            incident_memory_ms: 100 * failure,
            quarantine_ms: 40 * failure,
            link_batch_ms: (failure / 2).max(1500),
            link_test_every_ms: failure / 3,
            link_test_valid_ms: 5 * (failure / 3) / 2,
            reconnection_ms: failure,
            probation_first_ms: 2 * failure / 3,
            probation_second_ms: 10 * failure,
            probation_in_replay_ms: 40 * failure,
            probation_max_ms: 320 * failure,
        }
    }
}
