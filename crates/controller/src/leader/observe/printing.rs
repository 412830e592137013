//! The latest of what a job's kernels and submitted driver have printed.
//!
//! It is not logged, so a new leader starts with none. The nodes' files have all of it.

use std::collections::VecDeque;

use stencil_protocol::WorkerName;
use stencil_protocol::client::ToDriver;
use stencil_protocol::status::{LOG_RECORD_MARK, Printed};

use crate::ConnId;
use crate::leader::{Clock, Turn};
use crate::state::Job;

const KEPT_BYTES_MAX: usize = 1 << 20;
/// A thousand workers can print more than a driver could show.
const FORWARDED_BYTES_PER_MS: u64 = 256;
/// This much more may come at once, as when all workers print in one step, or after a failover.
const BURST_BYTES_MAX: u64 = 4 << 20;
const CUT_SHORT: &str = "[output cut short; all of it is in the workers' logs]";
/// Lines that were sent this long before a driver spoke are taken to have reached it, if it stayed.
const IN_FLIGHT_MS: u64 = 1000;
/// The source of what a submitted driver prints.
const DRIVER: &str = "driver";

#[derive(Default)]
pub struct Transcript {
    entries: VecDeque<Printed>,
    bytes: usize,
    count: u64,
    /// How far forwarding is ahead of its rate, and when that was so.
    burst_bytes: u64,
    burst_ms: u64,
    /// When the driver was last told that lines were left out.
    cut_ms: Option<u64>,
    /// Two times at which the driver spoke, by the entries' clock. Only the earlier one counts, since
    /// a driver that has been deaf or paused still speaks just before it drops its connection unread.
    driver_heard_ms: [u64; 2],
}

impl Transcript {
    pub fn since(&self, index: u64) -> Vec<Printed> {
        self.entries.iter().filter(|entry| entry.index >= index).cloned().collect()
    }

    pub fn on_driver_heard(&mut self, now: Clock) {
        let [_, later] = self.driver_heard_ms;
        if now.wall_ms >= later + now.timeouts.failure_ms() {
            self.driver_heard_ms = [later, now.wall_ms];
        }
    }

    /// What a driver that reconnects may not have seen. A new leader has shown it nothing.
    pub fn missed(&self, job: &Job) -> Vec<ToDriver> {
        let is_missed = |entry: &&Printed| {
            entry.source != DRIVER && entry.time_ms + IN_FLIGHT_MS >= self.driver_heard_ms[0]
        };
        let missed = self.entries.iter().filter(is_missed);
        missed.filter_map(|entry| for_driver(job, &entry.source, &entry.text)).collect()
    }

    fn push(&mut self, entry: Printed) {
        let size = |entry: &Printed| size_of::<Printed>() + entry.source.len() + entry.text.len();
        self.bytes += size(&entry);
        self.entries.push_back(entry);
        while self.bytes > KEPT_BYTES_MAX {
            self.bytes -= self.entries.pop_front().as_ref().map_or(self.bytes, size);
        }
    }

    /// What to send for `lines` of this size: themselves, or now and then a word that they are left out.
    fn ration(&mut self, lines: ToDriver, bytes: u64, now_ms: u64) -> Option<ToDriver> {
        let passed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.burst_ms, now_ms));
        self.burst_bytes = self.burst_bytes.saturating_sub(passed_ms * FORWARDED_BYTES_PER_MS);
        if self.burst_bytes + bytes <= BURST_BYTES_MAX {
            self.burst_bytes += bytes;
            return Some(lines);
        }
        self.cut_ms.is_none_or(|cut_ms| now_ms >= cut_ms + 1000).then(|| {
            self.cut_ms = Some(now_ms);
            ToDriver::Notice(CUT_SHORT.into())
        })
    }

    /// Keeps what a worker or else the driver has printed, and passes a worker's lines on to the driver.
    pub fn add(
        &mut self,
        worker: Option<WorkerName>,
        text: String,
        driver: Option<ConnId>,
        turn: &mut Turn,
    ) {
        let Turn { job, now, ref mut out, .. } = *turn;
        if let (Some(worker), Some(driver)) = (&worker, driver)
            && let Some(lines) = for_driver(job, &worker.to_string(), &text)
            && let Some(lines) = self.ration(lines, text.len() as u64, now.ms)
        {
            out.tell_driver(driver, lines);
        }
        self.count += 1;
        self.push(Printed {
            index: (out.term().0 << 40) + self.count,
            time_ms: now.wall_ms,
            source: worker.map_or(DRIVER.into(), |worker| worker.to_string()),
            text,
        });
    }
}

/// Those of a worker's lines that the job's driver should be sent.
fn for_driver(job: &Job, worker: &str, text: &str) -> Option<ToDriver> {
    // A submitted driver would only print the text back, but it has loggers for the records.
    let is_wanted =
        |line: &&str| job.drivers.submitted.is_none() || line.starts_with(LOG_RECORD_MARK);
    let lines: Vec<_> =
        text.lines().filter(is_wanted).map(|line| format!("[{worker}] {line}")).collect();
    (!lines.is_empty()).then(|| ToDriver::Notice(lines.join("\n")))
}
