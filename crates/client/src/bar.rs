//! A progress bar with rate and time left. It draws on stderr, and only if that is a terminal.

use std::fs::File;
use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressState, ProgressStyle};
use stencil_protocol::status::LOG_RECORD_MARK;

use crate::Monitor;

const REFRESH: Duration = Duration::from_millis(100);
const WITH_TOTAL: &str = "{prefix} [{wide_bar}] {human_pos}/{human_len}  {rate}  {eta} left";
const WITHOUT_TOTAL: &str = "{prefix} iteration {human_pos}  {rate}  {elapsed}";

/// A bar that counts iterations. Dropping it clears it.
pub struct Bar(ProgressBar);

impl Bar {
    /// A bar for the job `name`, with no end yet.
    pub fn new(name: &str) -> Self {
        let bar = Self(ProgressBar::no_length().with_prefix(name.to_owned()));
        bar.set_total(None);
        bar
    }

    /// Shows that this many iterations are committed.
    pub fn set(&self, iterations: u64) {
        let is_first = self.0.position() == 0 && iterations > 0;
        // Drawing it again at no progress would erase the prompt of a kernel's debugger.
        if iterations != self.0.position() {
            self.0.set_position(iterations);
        }
        if is_first {
            // Time in the queue, or an earlier driver's work, says nothing about the rate.
            self.0.reset_eta();
        }
    }

    /// Prints a line above the bar, terminal or not.
    pub fn note(&self, text: &str) {
        // A closed stderr is no reason to stop a job.
        let _ = self.0.suspend(|| writeln!(std::io::stderr(), "{text}"));
    }

    /// Says how many iterations to expect.
    pub fn set_total(&self, total: Option<u64>) {
        let rate = |state: &ProgressState, out: &mut dyn std::fmt::Write| {
            let _ = write!(out, "{:.1} it/s", state.per_sec());
        };
        let template = if total.is_some() { WITH_TOTAL } else { WITHOUT_TOTAL };
        let style = ProgressStyle::with_template(template).expect("the templates are valid");
        self.0.set_style(style.with_key("rate", rate).progress_chars("=> "));
        total.into_iter().for_each(|total| self.0.set_length(total));
    }
}

impl Drop for Bar {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}

/// Keeps a bar up to date until it is dropped or the job ends.
#[must_use = "the bar disappears when this is dropped"]
pub struct Following {
    stop: mpsc::SyncSender<()>,
    thread: Option<JoinHandle<()>>,
}

/// Shows the progress and notices of the job `name`, from a thread of its own. The log records
/// of kernels go to `records` instead, if that is given.
pub fn follow(name: &str, monitor: Monitor, records: Option<File>) -> Following {
    let bar = Bar::new(name);
    let (stop, stopped) = mpsc::sync_channel(1);
    let thread = std::thread::spawn(move || {
        loop {
            let is_stopped = stopped.recv_timeout(REFRESH) != Err(RecvTimeoutError::Timeout);
            let progress = monitor.progress();
            for line in monitor.take_notices().iter().flat_map(|notice| notice.lines()) {
                match (records.as_ref(), line.split_once(LOG_RECORD_MARK)) {
                    (Some(mut file), Some((_worker, record))) if record.starts_with('{') => {
                        _ = file.write_all(format!("{record}\n").as_bytes());
                    }
                    _ => bar.note(line),
                }
            }
            if is_stopped || progress.ended {
                return;
            }
            let total = progress.expected.map(|total| total.0);
            if total != bar.0.length() {
                bar.set_total(total);
            }
            bar.set(progress.iterations.0);
        }
    });
    Following { stop, thread: Some(thread) }
}

impl Drop for Following {
    fn drop(&mut self) {
        // Both fail only if the thread has gone already.
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
