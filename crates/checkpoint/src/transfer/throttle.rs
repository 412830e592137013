//! Sends bulk data as fast as the network allows without building a queue in front of halos.
//!
//! This is delay-based congestion control, in the manner of LEDBAT (RFC 6817), on top of TCP. The
//! rate rises while the connection's round trip is near its least, and falls when it is not. A
//! deadline sets a floor, so that a busy network makes a checkpoint slower but never starves it.
//! `journal/full-size-checkpoints.md` compares it with fixed rates.

use std::time::Duration;

use stencil_net::RoundTrip;
use stencil_protocol::ASSUMED_BYTES_PER_MS;

/// The rates are in bytes a second, on each of a transfer's connections.
const RATE_FIRST: f64 = 1e3 * ASSUMED_BYTES_PER_MS as f64;
const RATE_MIN: f64 = 1e6;
/// At this rate the sender and each receiver use about half a core. A thread that never rests
/// would stop the task whose CPU it shares, and every partition that waits for that task.
const RATE_MAX: f64 = 400e6;
/// The rate changes by at most a factor of e in this time.
const RESPONSE: Duration = Duration::from_millis(500);
/// The round trip may be this many times the least one, and this much more.
const ROUND_TRIP_FACTOR: u32 = 4;
const ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(1);
/// How much of the time lost in a stall is made up in one burst.
const CREDIT_MAX: Duration = Duration::from_millis(10);

/// The pace of one transfer. Its times count from the transfer's start.
pub struct Throttle {
    bytes_left: u64,
    deadline: Duration,
    rate: f64,
    adjusted: Duration,
    due: Duration,
}

impl Throttle {
    /// For a transfer of `bytes` that should end within `deadline`.
    pub fn new(bytes: u64, deadline: Duration) -> Self {
        let (adjusted, due) = Default::default();
        Self { bytes_left: bytes, deadline, rate: RATE_FIRST, adjusted, due }
    }

    /// Notes that `bytes` were sent, and returns when the next may be.
    pub fn on_sent(
        &mut self,
        now: Duration,
        bytes: usize,
        round_trips: impl Iterator<Item = RoundTrip>,
    ) -> Duration {
        self.bytes_left = self.bytes_left.saturating_sub(bytes as u64);
        let load = |RoundTrip { least, recent }| {
            recent.div_duration_f64(least * ROUND_TRIP_FACTOR + ROUND_TRIP_ALLOWANCE)
        };
        let headroom = (1.0 - round_trips.map(load).fold(0.0, f64::max)).max(-1.0);
        let elapsed = (now - std::mem::replace(&mut self.adjusted, now)).min(RESPONSE);
        let growth = (headroom * elapsed.div_duration_f64(RESPONSE)).exp();
        let time_left = self.deadline.saturating_sub(now).max(CREDIT_MAX);
        let needed = self.bytes_left as f64 / time_left.as_secs_f64();
        self.rate = (self.rate * growth).max(needed).clamp(RATE_MIN, RATE_MAX);
        let pause = Duration::from_secs_f64(bytes as f64 / self.rate);
        self.due = self.due.max(now.saturating_sub(CREDIT_MAX)) + pause;
        self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: usize = 256 << 10;
    const BYTES: u64 = 2_500_000_000;
    const LEAST: Duration = Duration::from_millis(1);

    /// Sends over a link of this capacity, whose round trip has `noise` on top of its queue. Returns
    /// how long that took and the mean wait in the queue, in seconds.
    fn send(capacity: f64, noise: Duration, deadline_s: u64) -> (f64, f64) {
        let mut throttle = Throttle::new(BYTES, Duration::from_secs(deadline_s));
        let (mut now, mut link_free, mut waited) = <(Duration, Duration, Duration)>::default();
        let bursts = BYTES.div_ceil(BURST as u64);
        for _ in 0..bursts {
            let queue = link_free.saturating_sub(now);
            waited += queue;
            link_free = now + queue + Duration::from_secs_f64(BURST as f64 / capacity);
            let round_trip = RoundTrip { least: LEAST, recent: LEAST + noise + queue };
            now = now.max(throttle.on_sent(now, BURST, std::iter::once(round_trip)));
        }
        (link_free.as_secs_f64(), waited.as_secs_f64() / bursts as f64)
    }

    #[test]
    fn it_uses_most_of_a_link_and_keeps_the_queue_short() {
        for capacity in [50e6, 120e6, 300e6] {
            let (took_s, wait_s) = send(capacity, Duration::ZERO, 300);
            assert!(took_s < 1.25 * BYTES as f64 / capacity, "{took_s} s at {capacity}");
            assert!(wait_s < 0.01, "a queue of {wait_s} s at {capacity}");
        }
    }

    #[test]
    fn a_network_that_always_looks_busy_gets_the_data_by_the_deadline() {
        let (took_s, _) = send(1e9, 50 * LEAST, 25);
        assert!((24.0..25.1).contains(&took_s), "{took_s}");
    }

    #[test]
    fn a_fast_network_does_not_make_it_take_a_whole_core() {
        assert!(send(1e10, Duration::ZERO, 0).0 > 0.99 * BYTES as f64 / RATE_MAX);
    }
}
