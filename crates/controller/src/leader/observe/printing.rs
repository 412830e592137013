//! The latest of what a job's kernels and submitted driver have printed.
//!
//! It is not logged, so a new leader starts with none. The nodes' files have all of it.

use std::collections::VecDeque;

use stencil_protocol::WorkerName;
use stencil_protocol::client::ToDriver;
use stencil_protocol::status::{LOG_RECORD_MARK, Printed};

use crate::ConnId;
use crate::leader::{Clock, Output};
use crate::state::Job;

const KEPT_BYTES_MAX: usize = 1 << 20;
/// A thousand workers can print more than a driver could show.
const FORWARDED_BYTES_PER_SECOND: usize = 256 << 10;

#[derive(Default)]
pub struct Transcript {
    entries: VecDeque<Printed>,
    bytes: usize,
    count: u64,
    second: u64,
    forwarded_bytes: usize,
}

impl Transcript {
    pub fn since(&self, index: u64) -> Vec<Printed> {
        self.entries.iter().filter(|entry| entry.index >= index).cloned().collect()
    }

    fn push(&mut self, entry: Printed) {
        let size = |entry: &Printed| size_of::<Printed>() + entry.source.len() + entry.text.len();
        self.bytes += size(&entry);
        self.entries.push_back(entry);
        while self.bytes > KEPT_BYTES_MAX {
            self.bytes -= self.entries.pop_front().as_ref().map_or(self.bytes, size);
        }
    }

    fn may_forward(&mut self, bytes: usize, now_ms: u64) -> bool {
        if std::mem::replace(&mut self.second, now_ms / 1000) != now_ms / 1000 {
            self.forwarded_bytes = 0;
        }
        self.forwarded_bytes += bytes;
        self.forwarded_bytes <= FORWARDED_BYTES_PER_SECOND
    }

    /// Keeps what a worker or else the driver has printed, and passes a worker's lines on to the driver.
    pub fn add(
        &mut self,
        job: &Job,
        worker: Option<WorkerName>,
        text: String,
        driver: Option<ConnId>,
        now: Clock,
        out: &mut Output,
    ) {
        // A submitted driver would only print the text back, but it has loggers for the records.
        let is_wanted =
            |line: &&str| job.drivers.submitted.is_none() || line.starts_with(LOG_RECORD_MARK);
        if let (Some(worker), Some(driver)) = (&worker, driver)
            && text.lines().any(|line| is_wanted(&line))
            && self.may_forward(text.len(), now.ms)
        {
            let lines: Vec<_> =
                text.lines().filter(is_wanted).map(|line| format!("[{worker}] {line}")).collect();
            out.tell_driver(driver, ToDriver::Notice(lines.join("\n")));
        }
        self.count += 1;
        self.push(Printed {
            index: (out.term().0 << 40) + self.count,
            time_ms: now.wall_ms,
            source: worker.map_or("driver".into(), |worker| worker.to_string()),
            text,
        });
    }
}
