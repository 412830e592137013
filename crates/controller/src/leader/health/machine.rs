//! What the leader knows of one machine's health.
//!
//! Three things count as lost time: pauses that a worker measured in itself, long gaps between
//! a machine's messages, and its jobs' waits while its network is slow. Waiting for a CPU is none of
//! them, so a machine that is only slow or crowded is left to the balancer.

use std::collections::VecDeque;

use super::link_trips::LinkTrips;
use super::round_trips::RoundTrips;
use crate::leader::tolerances::Tolerances;

/// A machine stutters only if it loses time in this many windows in a row, so that one bad moment
/// is not enough.
pub const STUTTER_WINDOWS: u64 = 3;
/// The weight of a gap beside a pause. It is lower, since heavy traffic also causes gaps.
const GAP_WEIGHT: f64 = 0.75;

#[derive(Default)]
pub struct MachineRecord {
    /// When it last sent a message. `None` until its node has connected.
    heard_ms: Option<u64>,
    /// Whether its workers have been pinged since then.
    was_pinged: bool,
    pauses: Intervals,
    gaps: Intervals,
    delays: Intervals,
    pub round_trips: RoundTrips,
    pub link_trips: LinkTrips,
    /// Its least round trip of late, to the leader or to its peers, if that is far above a typical machine's.
    pub distant_ms: Option<u64>,
    /// Whether that round trip is above a typical machine's by enough to explain waits for it.
    pub is_late: bool,
    /// Whether this leader has quarantined it for its links.
    pub is_cut_off: bool,
    /// Whether it has made way for the other end of its broken link, to which it can hand nothing over.
    pub is_exchanged: bool,
    pub probations: Option<Probations>,
    /// Since when it has been healthy in its present quarantine.
    healthy_since_ms: Option<u64>,
}

/// How often in a row a machine has been on probation, and when it last was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Probations {
    count: u32,
    pub latest_ms: u64,
}

impl MachineRecord {
    pub fn on_connected(&mut self, now_ms: u64) {
        self.heard_ms = Some(now_ms);
    }

    pub fn on_heard(&mut self, pause_ms: Option<u64>, now_ms: u64, tolerances: &Tolerances) {
        let Some(heard_ms) = &mut self.heard_ms else { return };
        let (gap_ms, window_ms) = (now_ms - *heard_ms, tolerances.stutter_window_ms);
        (*heard_ms, self.was_pinged) = (now_ms, false);
        if gap_ms >= tolerances.gap_min_ms {
            self.gaps.add(gap_ms - tolerances.gap_allowance_ms, now_ms, window_ms);
        }
        if let Some(pause_ms) = pause_ms {
            // One long pause is no stutter, and must not fill every window by itself.
            self.pauses.add(pause_ms.min(window_ms / 2), now_ms, window_ms);
        }
    }

    /// A job has just waited for this long, while the machine was distant.
    pub fn on_delayed(&mut self, length_ms: u64, now_ms: u64, window_ms: u64) {
        self.delays.add(length_ms, now_ms, window_ms);
    }

    /// Returns true once for each time that the machine has been silent for `silence_ms`.
    pub fn take_ping(&mut self, silence_ms: u64, now_ms: u64) -> bool {
        self.heard_ms.is_some_and(|heard_ms| now_ms - heard_ms >= silence_ms)
            && !std::mem::replace(&mut self.was_pinged, true)
    }

    /// The least share that it has lost of any of the latest few `windows`.
    pub fn lost_share(&self, windows: u64, now_ms: u64, tolerances: &Tolerances) -> f64 {
        let window_ms = tolerances.stutter_window_ms;
        let share = |age| {
            let until = now_ms.saturating_sub(age * window_ms);
            let delayed = self.delays.overlap_ms(until.saturating_sub(window_ms), until);
            self.stalled_share(until, tolerances).max(delayed / window_ms as f64)
        };
        (0..windows).map(share).fold(1.0, f64::min)
    }

    /// The share that it has lost to pauses or gaps, of the window that ends at `until`.
    pub fn stalled_share(&self, until: u64, tolerances: &Tolerances) -> f64 {
        let window_ms = tolerances.stutter_window_ms;
        let lost = |kind: &Intervals| kind.overlap_ms(until.saturating_sub(window_ms), until);
        lost(&self.pauses).max(lost(&self.gaps) * GAP_WEIGHT) / window_ms as f64
    }

    /// The longest of its pauses in the latest few windows. Gaps do not count, since its network is then at fault.
    pub fn longest_stall_ms(&self, now_ms: u64, tolerances: &Tolerances) -> u64 {
        let from = now_ms.saturating_sub(STUTTER_WINDOWS * tolerances.stutter_window_ms);
        self.pauses
            .0
            .iter()
            .map(|&(start, end)| end.saturating_sub(start.max(from)))
            .max()
            .unwrap_or(0)
    }

    /// Returns how many probations in a row this makes.
    pub fn begin_probation(&mut self, now_ms: u64) -> u32 {
        let count = self.probations.map_or(0, |earlier| earlier.count) + 1;
        self.probations = Some(Probations { count, latest_ms: now_ms });
        self.healthy_since_ms = None;
        count
    }

    /// Notes whether a machine on probation is healthy now, and returns for how long it has been.
    pub fn observe_probation(&mut self, is_healthy: bool, now_ms: u64) -> u64 {
        // An earlier leader may have begun the probation.
        let count = self.probations.map_or(1, |it| it.count);
        self.probations = Some(Probations { count, latest_ms: now_ms });
        self.observe_health(is_healthy, now_ms)
    }

    /// The same, in a quarantine of any kind.
    pub fn observe_health(&mut self, is_healthy: bool, now_ms: u64) -> u64 {
        self.healthy_since_ms = is_healthy.then(|| self.healthy_since_ms.unwrap_or(now_ms));
        self.healthy_since_ms.map_or(0, |since_ms| now_ms - since_ms)
    }
}

/// Intervals of time that do not overlap, oldest first.
#[derive(Default)]
struct Intervals(VecDeque<(u64, u64)>);

impl Intervals {
    /// Adds one that ends now. The workers of a machine report the same pause, which counts once.
    fn add(&mut self, length_ms: u64, now_ms: u64, window_ms: u64) {
        let latest_end = self.0.back().map_or(0, |&(_, end)| end);
        self.0.push_back((now_ms.saturating_sub(length_ms).max(latest_end), now_ms));
        while self.0.pop_front_if(|(_, end)| *end + STUTTER_WINDOWS * window_ms < now_ms).is_some()
        {
        }
    }

    fn overlap_ms(&self, from: u64, until: u64) -> f64 {
        let overlap = |&(start, end): &(u64, u64)| end.min(until).saturating_sub(start.max(from));
        self.0.iter().map(overlap).sum::<u64>() as f64
    }
}
