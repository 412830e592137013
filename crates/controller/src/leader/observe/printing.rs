//! The latest of what a job's kernels and submitted driver have printed.
//!
//! It is not logged, so a new leader starts with none. The nodes' files have all of it.

use std::collections::VecDeque;

use stencil_protocol::client::ToDriver;
use stencil_protocol::node::Printer;
use stencil_protocol::status::{LOG_RECORD_MARK, Printed};
use stencil_protocol::{MachineName, WorkerName};

use crate::State;
use crate::leader::{JobCoordinator, Leader, Scene};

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
}

impl Leader {
    pub fn on_printed(&mut self, state: &State, machine: MachineName, by: Printer, text: String) {
        let (id, source) = match by {
            Printer::Driver(id) => (Some(id), None),
            Printer::Worker(index) => {
                let name = WorkerName { machine, index };
                (state.holder(&name).map(|job| job.id), Some(name))
            }
        };
        if let Some(id) = id {
            self.coordinate(state, id, |job, scene| job.on_printed(scene, source, text));
        }
    }
}

impl JobCoordinator {
    fn on_printed(&mut self, scene: &mut Scene, worker: Option<WorkerName>, text: String) {
        let transcript = &mut self.transcript;
        // A submitted driver would only print the text back, but it has loggers for the records.
        let is_wanted =
            |line: &&str| scene.job.submitted.is_none() || line.starts_with(LOG_RECORD_MARK);
        if let (Some(worker), Some(driver)) = (&worker, &self.driver)
            && text.lines().any(|line| is_wanted(&line))
            && transcript.may_forward(text.len(), scene.now_ms)
        {
            let lines: Vec<_> =
                text.lines().filter(is_wanted).map(|line| format!("[{worker}] {line}")).collect();
            scene.out.tell_driver(driver.conn, ToDriver::Notice(lines.join("\n")));
        }
        transcript.count += 1;
        transcript.push(Printed {
            index: (scene.out.term.0 << 40) + transcript.count,
            time_ms: scene.out.wall_ms,
            source: worker.map_or("driver".into(), |worker| worker.to_string()),
            text,
        });
    }
}
