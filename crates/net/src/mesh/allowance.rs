//! How long a link may go on without a connection.

use std::time::{Duration, Instant};

use super::LinkTimeouts;

/// A link earns back this share of the time for which it has a connection.
const REFILL_SHARE: f64 = 0.25;

/// Outages that follow each other closely share one allowance, so a link that is down most of the
/// time breaks like one that stays down. Only the time spent dialling counts. A congested link
/// loses connections too, but soon gets new ones.
#[readonly::make]
#[derive(Default)]
pub(super) struct Allowance {
    /// While the link has no connection, when it gives up.
    pub deadline: Option<Instant>,
    /// When the link last got a connection, and how much of the allowance it had left then.
    left: Option<(Instant, Duration)>,
}

impl Allowance {
    /// Begins or continues an outage, and returns its deadline.
    pub fn on_dial(&mut self, now: Instant, timeouts: LinkTimeouts) -> Instant {
        let refilled = self.left.map_or(timeouts.reconnect, |(since, left)| {
            left.saturating_add((now - since).mul_f64(REFILL_SHARE))
        });
        // Even a link that has used up its allowance gets time for one handshake.
        let allowed = refilled.max(timeouts.silence / 2).min(timeouts.reconnect);
        *self.deadline.get_or_insert(now + allowed)
    }

    pub fn on_connected(&mut self, now: Instant) {
        let Some(deadline) = self.deadline.take() else { return };
        // The first connection may have waited for a peer that was still starting.
        let left = if self.left.is_some() { deadline - now } else { Duration::MAX };
        self.left = Some((now, left));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many outages in a row a link survives, of a hundred.
    fn survived(dialling_ms: u64, connected_ms: u64) -> usize {
        let (mut allowance, mut now) = (Allowance::default(), Instant::now());
        let survives = |_: &u32| {
            let deadline = allowance.on_dial(now, LinkTimeouts::default());
            now += Duration::from_millis(dialling_ms);
            let is_in_time = now < deadline;
            allowance.on_connected(now);
            now += Duration::from_millis(connected_ms);
            is_in_time
        };
        (0..=100).take_while(survives).count() - 1
    }

    #[test]
    fn a_link_breaks_if_it_is_mostly_down_but_not_if_it_is_congested_or_seldom_down() {
        assert_eq!(survived(10_000, 5_000), 1);
        assert_eq!(survived(1_500, 4_000), 100);
        assert_eq!(survived(10_000, 60_000), 100);
    }
}
