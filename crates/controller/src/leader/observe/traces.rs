//! Has a job's workers record their tasks, and passes each record on as it comes.

use std::collections::BTreeMap;

use stencil_protocol::client::{Refusal, Reply};
use stencil_protocol::trace::{SPANS_MAX, TRACE_MS_MAX, Trace, Window};
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{JobId, WorkerName};

use crate::ConnId;
use crate::leader::Leader;
use crate::state::Job;

/// The traces under way, by the client's connection, whose number is also the trace's.
pub type Traces = BTreeMap<ConnId, Tracing>;

pub struct Tracing {
    job: JobId,
    awaited: BTreeMap<ConnId, WorkerName>,
}

impl Leader {
    /// Traces the workers in `only`, or else all.
    pub fn trace(&mut self, conn: ConnId, job: &Job, window: Window, only: &[WorkerName]) {
        let name = &job.spec.name;
        let workers = job.allocation.staying().map(|(_, worker)| worker);
        let workers = workers.filter(|worker| only.is_empty() || only.contains(&worker.name));
        let awaited: BTreeMap<_, _> =
            workers.filter_map(|w| Some((self.registry.session(w)?, w.name.clone()))).collect();
        let why = if self.traces.values().any(|other| other.job == job.id) {
            format!("somebody is tracing the job `{name}` already; try again later")
        } else if awaited.is_empty() || (!only.is_empty() && awaited.len() < only.len()) {
            format!("the job `{name}` has no such workers running; `stencil status` lists them")
        } else {
            let window = Window { duration_ms: window.duration_ms.min(TRACE_MS_MAX), ..window };
            let tasks_max = (SPANS_MAX / awaited.len() as u32).max(1);
            let start = ToWorker::Trace { job: job.id, trace: conn.0, window, tasks_max };
            awaited.keys().for_each(|&worker| self.out.tell_worker(worker, start.clone()));
            self.out.reply(conn, Reply::Tracing(awaited.values().cloned().collect()));
            self.traces.insert(conn, Tracing { job: job.id, awaited });
            return;
        };
        self.answer(conn, Reply::Refused(Refusal::Invalid(why)));
    }

    pub fn on_traced(&mut self, worker: ConnId, number: u64, trace: Box<Trace>) {
        let tracing = self.traces.get_mut(&ConnId(number));
        if let Some(name) = tracing.and_then(|tracing| tracing.awaited.remove(&worker)) {
            self.out.reply(ConnId(number), Reply::Traced(name, trace));
        }
    }

    /// Ends the traces that no connected worker owes, and those whose clients have gone.
    pub fn review_traces(&mut self) {
        self.traces.retain(|&conn, Tracing { job, awaited }| {
            awaited.retain(|&worker, _| self.registry.worker_on(worker).is_some());
            if !awaited.is_empty() && self.requests.is_awaited(conn) {
                return true;
            }
            let window = Window::default();
            let stop = ToWorker::Trace { job: *job, trace: conn.0, window, tasks_max: 0 };
            awaited.keys().for_each(|&worker| self.out.tell_worker(worker, stop.clone()));
            self.requests.forget(conn);
            self.out.close(conn);
            false
        });
    }
}
