//! Records tasks for a window that the leader asks for. Otherwise a task pays for two loads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stencil_model::{Iteration, PartitionId};
use stencil_protocol::JobId;
use stencil_protocol::trace::{Span, Trace, Window};
use stencil_protocol::worker::FromWorker;
use tokio::sync::Notify;

use super::TaskObserver;
use super::shared::Shared;

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Tracer {
    is_on: AtomicBool,
    recording: Mutex<Option<Recording>>,
    started: Notify,
    next: Arc<dyn TaskObserver>,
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
    pub fn new(next: Arc<dyn TaskObserver>) -> Self {
        Self { is_on: false.into(), recording: Mutex::new(None), started: Notify::new(), next }
    }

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

    /// Sends each trace to the leader once it is over. It never returns.
    pub async fn deliver(&self, shared: &Arc<Shared>) {
        loop {
            self.started.notified().await;
            while self.is_on.load(Relaxed) {
                tokio::time::sleep(LOOK_EVERY).await;
                let assigned = shared.lock().engine.assignment().map(|assignment| assignment.job);
                let is_over = self.recording.lock().as_ref().is_some_and(|r| r.is_over(assigned));
                if is_over && let Some((number, trace)) = self.stop() {
                    let to_leader = shared.lock().to_leader.clone();
                    to_leader.map(|to| to.send(FromWorker::Traced(number, Box::new(trace))));
                }
            }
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

impl TaskObserver for Tracer {
    fn begin(
        &self,
        core: usize,
        job: JobId,
        kernel: &str,
        partition: PartitionId,
        iteration: Iteration,
    ) {
        self.next.begin(core, job, kernel, partition, iteration);
        if self.is_on.load(Relaxed)
            && let Some(recording) = &mut *self.recording.lock()
            && job == recording.job
            && (recording.opened.is_some() || iteration >= recording.window.from)
        {
            recording.begin(core, kernel, partition, iteration);
        }
    }

    fn end(&self, core: usize) {
        if self.is_on.load(Relaxed)
            && let Some(recording) = &mut *self.recording.lock()
        {
            recording.end(core);
        }
        self.next.end(core);
    }
}
