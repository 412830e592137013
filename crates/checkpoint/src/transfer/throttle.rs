//! Spreads a transfer evenly over the time that it may take.
//!
//! Halos wait behind bulk data, and a job goes at the pace of its most disturbed machine. So a
//! checkpoint costs least when every machine sends steadily, and all finish together.
//! `journal/striped-checkpoints.md` compares this with sending as fast as round trips allow.
//!
//! The pace is the only restraint. Transfers keep their CPU priority, since a process that has
//! lowered it cannot raise it again for a save that is urgent (`journal/cheap-saves.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// In bytes a second. A transfer that is small for its deadline ends early.
const RATE_MIN: f64 = 16e6;
/// How much of the time lost in a stall is made up in one burst. The rest raises the rate.
const CREDIT_MAX: Duration = Duration::from_millis(10);

static LIFTED_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

/// Has every save and repair that this process sends go at full speed, for so long from now.
pub fn lift_throttles(time: Duration) {
    *LIFTED_UNTIL.lock() = Some(Instant::now() + time);
}

/// The pace of one transfer.
pub struct Throttle {
    bytes_left: u64,
    deadline: Instant,
    due: Instant,
}

impl Throttle {
    /// For a transfer of `bytes` that should end within `time`.
    pub fn new(bytes: u64, time: Duration) -> Self {
        let now = Instant::now();
        Self { bytes_left: bytes, deadline: now + time, due: now }
    }

    /// Notes that `bytes` were sent, and waits until more may be.
    pub fn rest_after(&mut self, bytes: usize) -> impl Future<Output = ()> + use<> {
        let now = Instant::now();
        self.on_sent(now, bytes as u64);
        if LIFTED_UNTIL.lock().is_some_and(|until| now < until) {
            self.due = now;
        }
        let due = self.due;
        async move {
            if due > now {
                sleep_until(due).await;
            }
        }
    }

    fn on_sent(&mut self, now: Instant, bytes: u64) -> Instant {
        self.due += (now - self.due).saturating_sub(CREDIT_MAX);
        let share = bytes as f64 / self.bytes_left.max(bytes).max(1) as f64;
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        let pause_max = Duration::from_secs_f64(bytes as f64 / RATE_MIN);
        self.due += (self.deadline - self.due).mul_f64(share).min(pause_max);
        self.due
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const CHUNK: u64 = 250_000;

    /// The seconds at which each chunk may be followed by the next, if the tenth stalls for a while.
    fn times(bytes: u64, deadline_s: u64, stall_s: u64) -> Vec<f64> {
        let mut throttle = Throttle::new(bytes, Duration::from_secs(deadline_s));
        let (began, mut now) = (throttle.due, throttle.due);
        let send = |chunk| {
            now += Duration::from_secs(if chunk == 10 { stall_s } else { 0 });
            now = now.max(throttle.on_sent(now, CHUNK));
            (now - began).as_secs_f64()
        };
        (0..bytes / CHUNK).map(send).collect()
    }

    #[test]
    fn it_spreads_the_bytes_evenly_up_to_the_deadline_even_after_a_stall() {
        for (stall_s, halfway_s) in [(0, 12.5), (5, 15.0)] {
            let times = times(2_500_000_000, 25, stall_s);
            assert!((times[times.len() / 2] - halfway_s).abs() < 0.1);
            assert!((24.9..25.01).contains(times.last().unwrap()));
        }
    }

    #[tokio::test]
    async fn a_transfer_does_not_rest_while_throttles_are_lifted() {
        let mut throttle = Throttle::new(1 << 40, Duration::from_secs(1 << 20));
        assert!(throttle.rest_after(1 << 30).now_or_never().is_none());
        lift_throttles(Duration::from_secs(600));
        assert!(throttle.rest_after(1 << 30).now_or_never().is_some());
        lift_throttles(Duration::ZERO);
        assert!(throttle.rest_after(1 << 30).now_or_never().is_none());
    }

    #[test]
    fn a_small_or_a_late_transfer_does_not_wait_for_its_deadline() {
        assert!(*times(1_000_000, 25, 0).last().unwrap() < 0.1);
        assert_eq!(times(2_500_000_000, 0, 0).last(), Some(&0.0));
    }
}
