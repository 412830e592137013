//! Times how long the worker has had nothing granted, by the messages of one session.

use std::time::{Duration, Instant};

use stencil_protocol::Position;
use stencil_protocol::worker::{FromWorker, ToWorker};

#[derive(Default)]
pub struct Hunger {
    granted: Option<Position>,
    since: Option<Instant>,
    unreported: Duration,
}

impl Hunger {
    pub fn on_received(&mut self, message: &ToWorker) {
        match message {
            ToWorker::Join(_) => *self = Self::default(),
            ToWorker::Grant(grant) => {
                self.granted = Some(grant.until);
                self.unreported += self.since.take().map_or(Duration::ZERO, |at| at.elapsed());
            }
            _ => {}
        }
    }

    /// Completes a report, since the engine has no clock.
    pub fn on_sending(&mut self, message: &mut FromWorker) {
        if let FromWorker::Report(report) = message {
            report.ungranted_us = std::mem::take(&mut self.unreported).as_micros() as u64;
            self.since = (self.granted == Some(report.done)).then(Instant::now);
        }
    }
}
