//! Decides how long a report may wait to share a packet (`journal/quiet-control.md`).

use std::time::{Duration, Instant};

use stencil_protocol::Position;
use stencil_protocol::worker::ToWorker;

/// Reports are held only while this many granted orders remain, which takes quick blocks and a
/// driver that is far ahead.
const ORDERS_LEFT_MIN: u64 = 256;
/// They are held for at most this share of the time that those orders will take, and this long.
const SHARE_OF_TIME_LEFT: f64 = 0.125;
const PAUSE_MAX: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct ReportPace {
    granted: Position,
    /// The last report that was sent, and when.
    reported: Option<(Position, Instant)>,
}

impl ReportPace {
    pub fn on_received(&mut self, message: &ToWorker) {
        match message {
            ToWorker::Grant(grant) => self.granted = grant.until,
            ToWorker::Join(_) | ToWorker::Leave(_) => *self = Self::default(),
            _ => {}
        }
    }

    /// Notes that the orders before `done` were reported. Returns how long the next report can wait.
    pub fn on_sent(&mut self, done: Position, now: Instant) -> Option<Duration> {
        let (before, then) = self.reported.replace((done, now))?;
        let finished = done.0.checked_sub(before.0).filter(|&finished| finished > 0)?;
        let left = self.granted.0.checked_sub(done.0).filter(|&left| left >= ORDERS_LEFT_MIN)?;
        let seconds_left = (now - then).as_secs_f64() * left as f64 / finished as f64;
        let seconds = (seconds_left * SHARE_OF_TIME_LEFT).min(PAUSE_MAX.as_secs_f64());
        Some(Duration::from_secs_f64(seconds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_wait_only_while_much_work_is_left() {
        let (mut pace, start) =
            (ReportPace { granted: Position(1000), ..ReportPace::default() }, Instant::now());
        let mut report = |done| pace.on_sent(Position(done), start + Duration::from_millis(done));
        assert_eq!(report(8), None);
        assert_eq!(report(16), Some(PAUSE_MAX));
        assert!(report(740).is_some_and(|pause| pause < PAUSE_MAX));
        assert_eq!(report(900), None);
    }
}
