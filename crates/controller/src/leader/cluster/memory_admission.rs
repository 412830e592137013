//! Decides about a job that has declared more state than its workers may hold.
//!
//! The state machine has stopped sequencing it (`Job::unadmitted`). If other workers could hold
//! it, it goes back to the queue. If the cluster could not, it is refused.

use std::cmp::Reverse;

use stencil_model::Failure;
use stencil_protocol::words::{count, size};
use stencil_protocol::worker::WorkerInfo;

use crate::State;
use crate::leader::{Clock, Output, Proposal, Registry};
use crate::state::{Footprint, Job, JobOp, Phase};

#[derive(Default)]
pub struct MemoryAdmission {
    proposal: Proposal,
    next_look_ms: u64,
}

impl MemoryAdmission {
    pub fn review(
        &mut self,
        state: &State,
        job: &Job,
        registry: &Registry,
        now: Clock,
        out: &mut Output,
    ) {
        if now.ms < self.next_look_ms
            || !out.is_applied(self.proposal)
            || job.phase == Phase::Suspended
        {
            return;
        }
        let Some(declared) = job.unadmitted() else { return };
        self.next_look_ms = now.ms + now.timeouts.heartbeat_ms();
        let all = registry.undrained(state);
        let spares = job.spec.spares as usize;
        let wanted = job.spec.workers.map_or(all.len().saturating_sub(spares), |n| n as usize);
        // A fault must not fail a job, so nothing is decided while workers are missing or arriving.
        if !registry.is_unchanged_for(now.timeouts.failure_ms(), now.ms)
            || wanted == 0
            || wanted + spares > all.len()
            || wanted < job.allocation.strength
        {
            return;
        }
        let best = roomiest(all, wanted);
        let op = if !declared.fits(memories(&best)) {
            JobOp::Fail(refusal(declared, &best))
        } else if !job.is_running() {
            return;
        } else {
            let reason =
                format!("its workers cannot hold the {} that it declares", size(declared.bytes));
            JobOp::Suspend { reason }
        };
        self.proposal = out.propose_for_job(job, op);
    }
}

/// `idle` in an order in which the first `wanted` can hold `job`, if there is one.
pub fn arrange(job: &Job, idle: &[WorkerInfo], wanted: usize) -> Option<Vec<WorkerInfo>> {
    let declared = Footprint::of(&job.history.head_structure);
    if declared.fits(memories(idle.get(..wanted)?)) {
        return Some(idle.to_vec());
    }
    let mut sorted = roomiest(idle.to_vec(), idle.len());
    // In order of name, so that one machine's workers get neighbouring partitions.
    sorted[..wanted].sort_by(|a, b| a.name.cmp(&b.name));
    declared.fits(memories(&sorted[..wanted])).then_some(sorted)
}

fn roomiest(mut workers: Vec<WorkerInfo>, count: usize) -> Vec<WorkerInfo> {
    workers.sort_by_key(|worker| Reverse(worker.memory_bytes));
    workers.truncate(count);
    workers
}

fn memories(workers: &[WorkerInfo]) -> impl Iterator<Item = u64> {
    workers.iter().map(|worker| worker.memory_bytes)
}

fn refusal(declared: Footprint, workers: &[WorkerInfo]) -> Failure {
    let (each, largest) = (declared.partition_bytes(), memories(workers).max().unwrap_or(0));
    let fix = match largest / each.max(1) {
        0 => "use more and smaller partitions".to_owned(),
        held => format!(
            "use at least {} of that size",
            count(declared.partitions.div_ceil(held), "worker")
        ),
    };
    Failure::DoesNotFit(format!(
        "its fields take {} in {} of {} each, and its {} may hold {}, at most {} each; {fix}, or \
         declare smaller fields. A worker may hold what `stencil node --memory` says, which by \
         default is its share of 45% of the machine's or control group's memory, since a checkpoint \
         can take as much again, or of 11% if the checkpoints are stored in memory too",
        size(declared.bytes),
        count(declared.partitions, "partition"),
        size(each),
        count(workers.len(), "worker"),
        size(memories(workers).fold(0, u64::saturating_add)),
        size(largest),
    ))
}
