//! Times how long the worker has had nothing granted, by the messages of one session.

use std::time::{Duration, Instant};

use stencil_protocol::Position;
use stencil_protocol::worker::ToWorker;

#[derive(Default)]
pub struct GrantWait {
    granted: Option<Position>,
    since: Option<Instant>,
    unreported: Duration,
}

impl GrantWait {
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

    /// The worker reports the orders before `done`. Returns its grant wait since the last report.
    pub fn on_report(&mut self, done: Position) -> Duration {
        self.since = (self.granted == Some(done)).then(Instant::now);
        std::mem::take(&mut self.unreported)
    }
}
