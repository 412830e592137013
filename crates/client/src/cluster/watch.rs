//! Requests for details of a job: status snapshots and traces.

use stencil_protocol::WorkerName;
use stencil_protocol::client::{Reply, Request};
use stencil_protocol::status_snapshot::{Known, StatusSnapshot};
use stencil_protocol::trace::{Trace, Window};

use super::{Cluster, unexpected};
use crate::Result;

impl Cluster {
    /// The job `name` in detail, less what is `known` from the last status snapshot.
    pub fn status_snapshot(&self, name: &str, known: Option<Known>) -> Result<StatusSnapshot> {
        match self.ask_first(Request::StatusSnapshot(name.to_owned(), known))?.0 {
            Reply::StatusSnapshot(status_snapshot) => Ok(*status_snapshot),
            reply => Err(unexpected(&reply)),
        }
    }

    /// Records the tasks that the job `name` runs in `window`, on the workers in `only` or else on
    /// all, and shows each worker's to `on_trace`. Returns the workers that never answered, because
    /// they or the leader failed meanwhile.
    pub fn trace(
        &self,
        name: &str,
        window: Window,
        only: Vec<WorkerName>,
        mut on_trace: impl FnMut(&WorkerName, Trace),
    ) -> Result<Vec<WorkerName>> {
        let request = Request::Trace { name: name.to_owned(), window, workers: only };
        let (reply, mut connection) = self.ask_first(request)?;
        let Reply::Tracing(mut awaited) = reply else { return Err(unexpected(&reply)) };
        while !awaited.is_empty() {
            let reply;
            (reply, connection) = self.block_on(async { (connection.recv().await, connection) })?;
            let Ok(Reply::Traced(worker, trace)) = reply else { break };
            awaited.retain(|other| *other != worker);
            on_trace(&worker, *trace);
        }
        Ok(awaited)
    }
}
