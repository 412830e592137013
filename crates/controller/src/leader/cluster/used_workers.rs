//! Has workers restarted after a job that ran C or Fortran code in them.
//!
//! Such code can change anything in its process, and only a new process is known to be clean. The
//! leader orders the restart, so that it never gives a job to a worker that is about to end.

use std::collections::BTreeMap;

use stencil_protocol::node::ToNode;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{Incarnation, JobId, WorkerName};

use crate::State;
use crate::leader::Leader;

/// How long queued jobs wait for a restarted worker, so that they start on all that they would have.
const RETURN_MS: u64 = 10_000;
/// A worker has this long to send the end of a trace, and its node what the kernels printed last.
const LINGER_MS: u64 = 60;
/// The order is repeated this often, in case it was lost with the node's session.
const REPEAT_MS: u64 = 1000;

struct Used {
    job: JobId,
    since_ms: u64,
    ordered_ms: Option<u64>,
}

/// The workers that have left such a job, until their successors can be used.
#[derive(Default)]
pub struct UsedWorkers(BTreeMap<(WorkerName, Incarnation), Used>);

impl UsedWorkers {
    pub fn add(&mut self, worker: &WorkerInfo, job: JobId, now_ms: u64) {
        let used = Used { job, since_ms: now_ms, ordered_ms: None };
        self.0.entry((worker.name.clone(), worker.incarnation)).or_insert(used);
    }

    pub fn contains(&self, worker: &WorkerInfo) -> bool {
        !self.0.is_empty() && self.0.contains_key(&(worker.name.clone(), worker.incarnation))
    }

    /// Whether a fresh worker should connect at any moment.
    pub fn are_expected_back(&self, now_ms: u64) -> bool {
        self.0.values().any(|used| now_ms < used.since_ms + RETURN_MS)
    }
}

impl Leader {
    /// Notes that `worker` has left a job with native code, unless a rollback has taken it back at
    /// once. A worker that is not connected says so itself, in its next hello.
    pub fn mark_used(&mut self, state: &State, worker: &WorkerInfo, job: JobId) {
        let is_rank = state.live.get(&job).is_some_and(|job| job.allocation.rank(worker).is_some());
        if !is_rank && self.registry.session(worker).is_some() {
            self.registry.used.add(worker, job, self.now_ms());
        }
    }

    pub fn restart_used_workers(&mut self, state: &State) {
        let now = self.now_ms();
        let mut all = std::mem::take(&mut self.registry.used);
        all.0.retain(|(name, incarnation), used| {
            let (job, current) = (state.live.get(&used.job), self.registry.usable(name));
            let Some(worker) = current else {
                return now < used.since_ms + RETURN_MS
                    || self.registry.has_session(name, *incarnation);
            };
            if worker.incarnation != *incarnation
                || job.is_some_and(|j| j.allocation.rank(worker).is_some())
            {
                self.allocator.mark_dirty();
                return false;
            }
            // A worker that a patch took out may still be writing its part of a checkpoint.
            if job.is_none_or(|job| job.run.pending.is_none())
                && now >= used.since_ms + LINGER_MS
                && used.ordered_ms.is_none_or(|then| now >= then + REPEAT_MS)
                && let Some(conn) = self.registry.node_conn(&name.machine)
            {
                used.ordered_ms = Some(now);
                self.out.tell_node(conn, ToNode::RestartWorker(*incarnation));
            }
            true
        });
        self.registry.used = all;
    }
}
