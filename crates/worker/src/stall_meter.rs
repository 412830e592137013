//! Finds the links that keep stalling, each time too briefly to break.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use stencil_protocol::Timeouts;
use stencil_protocol::worker::FromWorker;

/// A link must stall in this many windows in a row, so that one outage is never enough.
const WINDOWS: u64 = 3;
/// It must do so for this much of each.
const PERCENT_MIN: u64 = 25;

/// Counts for how long each of a worker's links has had something to deliver, and could not.
pub struct StallMeter {
    /// By default 0.2 s.
    sample_ms: u64,
    /// By default 12 s.
    window_ms: u64,
    /// The number of the next sample.
    next: u64,
    /// When each link was seen to be stalled, oldest first.
    stalls: BTreeMap<SocketAddr, VecDeque<u64>>,
}

impl StallMeter {
    /// One that has seen no stall.
    pub fn new(timeouts: Timeouts) -> Self {
        let (sample_ms, window_ms) = (timeouts.heartbeat_ms().max(1), 4 * timeouts.failure_ms());
        Self { sample_ms, window_ms: window_ms.max(1), next: 0, stalls: BTreeMap::new() }
    }

    /// Asks which links are `stalled`, if a sample is due. Returns what to tell the leader of them.
    pub fn sample(
        &mut self,
        now_ms: u64,
        stalled: impl FnOnce() -> Vec<SocketAddr>,
    ) -> Vec<FromWorker> {
        let Self { sample_ms, window_ms, .. } = *self;
        if now_ms / sample_ms < self.next {
            return Vec::new();
        }
        self.next = now_ms / sample_ms + 1;
        let window_of = |at_ms: u64| (now_ms - at_ms) / window_ms;
        self.stalls.retain(|_, times| {
            while times.pop_front_if(|at_ms| window_of(*at_ms) >= WINDOWS).is_some() {}
            !times.is_empty()
        });
        let report = |address| {
            let times = self.stalls.entry(address).or_default();
            times.push_back(now_ms);
            let count = |window| times.iter().filter(|&&at_ms| window_of(at_ms) == window).count();
            let percent = (0..WINDOWS).map(count).min()? as u64 * sample_ms * 100 / window_ms;
            (percent >= PERCENT_MIN)
                .then_some(FromWorker::LinkStalls { address, percent: percent.min(100) as u8 })
        };
        stalled().into_iter().filter_map(report).collect()
    }
}
