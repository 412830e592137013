//! Records tasks for a window that the leader asks for. Otherwise a task pays for two loads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stencil_model::{Iteration, PartitionId};
use stencil_protocol::JobId;
use stencil_protocol::trace::{Span, Trace, Window};
use tokio::sync::Notify;

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Tracer {
    is_on: AtomicBool,
    recording: Mutex<Option<Recording>>,
    started: Notify,
}

struct Recording {
    number: u64,
    job: JobId,
    window: Window,
    spans_max: usize,
    opened: Option<Instant>,
    running: FxHashMap<usize, Span>,
    trace: Trace,
}

impl Tracer {
    /// Replaces any recording. With no room for spans, it only ends that one.
    pub fn start(&self, job: JobId, number: u64, window: Window, spans_max: u32) {
        let (spans_max, running, trace) = (spans_max as usize, <_>::default(), <_>::default());
        let recording = Recording { number, job, window, spans_max, opened: None, running, trace };
        let mut recording = Some(recording).filter(|_| spans_max > 0);
        // A stalled worker may never begin another task.
        if let Some(recording) = recording.as_mut().filter(|_| window.from == Iteration(0)) {
            recording.open();
        }
        *self.recording.lock() = recording;
        self.is_on.store(spans_max > 0, Relaxed);
        self.started.notify_one();
    }

    pub fn stop(&self) -> Option<(u64, Trace)> {
        self.is_on.store(false, Relaxed);
        let mut recording = self.recording.lock().take()?;
        // The task that a stall is stuck in matters most, so it is kept as far as it has come.
        let mut cores: Vec<_> = recording.running.keys().copied().collect();
        cores.sort_unstable();
        cores.into_iter().for_each(|core| recording.end(core));
        Some((recording.number, recording.trace))
    }

    /// Waits until a recording is over, and returns it with its number. It ends early if the worker
    /// is no longer `assigned` to its job.
    pub async fn next_trace(&self, assigned: impl Fn() -> Option<JobId>) -> (u64, Trace) {
        loop {
            self.started.notified().await;
            while self.is_on.load(Relaxed) {
                tokio::time::sleep(LOOK_EVERY).await;
                let assigned = assigned();
                let is_over = self.recording.lock().as_ref().is_some_and(|r| r.is_over(assigned));
                if is_over && let Some(finished) = self.stop() {
                    return finished;
                }
            }
        }
    }

    pub fn begin(
        &self,
        core: usize,
        job: JobId,
        name: &str,
        partition: PartitionId,
        at: Iteration,
    ) {
        if self.is_on.load(Relaxed)
            && let Some(recording) = &mut *self.recording.lock()
            && job == recording.job
            && (recording.opened.is_some() || at >= recording.window.from)
        {
            recording.begin(core, name, partition, at);
        }
    }

    pub fn end(&self, core: usize) {
        if self.is_on.load(Relaxed)
            && let Some(recording) = &mut *self.recording.lock()
        {
            recording.end(core);
        }
    }
}

impl Recording {
    fn is_over(&self, assigned: Option<JobId>) -> bool {
        let duration = Duration::from_millis(self.window.duration_ms.into());
        assigned != Some(self.job)
            || self.trace.is_cut_short
            || self.opened.is_some_and(|opened| opened.elapsed() >= duration)
    }

    fn open(&mut self) -> Instant {
        *self.opened.get_or_insert_with(|| {
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.trace.opened_us = since_1970.as_micros() as u64;
            Instant::now()
        })
    }

    fn begin(&mut self, core: usize, name: &str, partition: PartitionId, iteration: Iteration) {
        if self.trace.spans.len() + self.running.len() >= self.spans_max {
            self.trace.is_cut_short = true;
            return;
        }
        let start_ns = self.open().elapsed().as_nanos() as u64;
        let kernels = &mut self.trace.kernels;
        let kernel = kernels.iter().position(|known| known == name).unwrap_or_else(|| {
            kernels.push(name.to_owned());
            kernels.len() - 1
        }) as u32;
        let span =
            Span { core: core as u32, kernel, partition, iteration, start_ns, duration_ns: 0 };
        self.running.insert(core, span);
    }

    fn end(&mut self, core: usize) {
        if let Some(span) = self.running.remove(&core) {
            let duration_ns = self.open().elapsed().as_nanos() as u64 - span.start_ns;
            self.trace.spans.push(Span { duration_ns, ..span });
        }
    }
}
