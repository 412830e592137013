//! Has a job's workers record their tasks, and passes each record on as it comes.

use std::collections::BTreeMap;

use stencil_protocol::client::{Refusal, Reply};
use stencil_protocol::trace::{SPANS_MAX, TRACE_MS_MAX, Trace, Window};
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{JobId, WorkerName};

use crate::ConnId;
use crate::leader::requests::Requests;
use crate::leader::{Output, Registry};
use crate::state::Job;

/// The traces under way, by the client's connection, whose number is also the trace's.
#[derive(Default)]
pub struct Traces(BTreeMap<ConnId, Tracing>);

struct Tracing {
    job: JobId,
    awaited: BTreeMap<ConnId, WorkerName>,
}

impl Traces {
    /// Traces the workers in `only`, or else all.
    pub fn begin(
        &mut self,
        conn: ConnId,
        job: &Job,
        window: Window,
        only: &[WorkerName],
        registry: &Registry,
        out: &mut Output,
    ) -> Result<(), Refusal> {
        let name = &job.spec.name;
        let workers = job.allocation.staying().map(|(_, worker)| worker);
        let workers = workers.filter(|worker| only.is_empty() || only.contains(&worker.name));
        let awaited: BTreeMap<_, _> =
            workers.filter_map(|w| Some((registry.session(w)?, w.name.clone()))).collect();
        let why = if self.0.values().any(|other| other.job == job.id) {
            format!("somebody is tracing the job `{name}` already; try again later")
        } else if awaited.is_empty() || (!only.is_empty() && awaited.len() < only.len()) {
            format!("the job `{name}` has no such workers running; `stencil status` lists them")
        } else {
            let window = Window { duration_ms: window.duration_ms.min(TRACE_MS_MAX), ..window };
            let tasks_max = (SPANS_MAX / awaited.len() as u32).max(1);
            let start = ToWorker::Trace { job: job.id, trace: conn.0, window, tasks_max };
            awaited.keys().for_each(|&worker| out.tell_worker(worker, start.clone()));
            out.reply(conn, Reply::Tracing(awaited.values().cloned().collect()));
            self.0.insert(conn, Tracing { job: job.id, awaited });
            return Ok(());
        };
        Err(Refusal::Invalid(why))
    }

    pub fn on_traced(&mut self, worker: ConnId, number: u64, trace: Box<Trace>, out: &mut Output) {
        let tracing = self.0.get_mut(&ConnId(number));
        if let Some(name) = tracing.and_then(|tracing| tracing.awaited.remove(&worker)) {
            out.reply(ConnId(number), Reply::Traced(name, trace));
        }
    }

    /// Ends the traces that no connected worker owes, and those whose clients have gone.
    pub fn review(&mut self, registry: &Registry, requests: &mut Requests, out: &mut Output) {
        self.0.retain(|&conn, Tracing { job, awaited }| {
            awaited.retain(|&worker, _| registry.worker_on(worker).is_some());
            if !awaited.is_empty() && requests.is_awaited(conn) {
                return true;
            }
            let window = Window::default();
            let stop = ToWorker::Trace { job: *job, trace: conn.0, window, tasks_max: 0 };
            awaited.keys().for_each(|&worker| out.tell_worker(worker, stop.clone()));
            requests.forget(conn);
            out.close(conn);
            false
        });
    }
}
