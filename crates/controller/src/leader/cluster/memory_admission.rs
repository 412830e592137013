//! Decides about a job that has declared more state than its workers may hold.
//!
//! The state machine has stopped sequencing it (`Job::unadmitted`). If other workers could hold
//! it, it saves and goes back to the queue. If the cluster never could, it is refused.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use stencil_model::Failure;
use stencil_placement::Footprint;
use stencil_protocol::RankId;
use stencil_protocol::words::{count, size};
use stencil_protocol::worker::WorkerInfo;

use crate::leader::job::Ranks;
use crate::leader::{Proposal, Turn};
use crate::state::{Job, JobOp, Phase};

/// No job is refused until every machine that is missing has been so for this many failure timeouts.
const RETURN_TIMEOUTS: u64 = 20;

#[derive(Default)]
pub struct MemoryAdmission {
    proposal: Proposal,
    next_look_ms: u64,
}

impl MemoryAdmission {
    pub fn review(&mut self, turn: &mut Turn) {
        let Turn { state, job, now, ref registry, ref mut out, .. } = *turn;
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
        if wanted == 0 || wanted + spares > all.len() || wanted < job.allocation.strength {
            return;
        }
        let best = roomiest(all, wanted);
        // A fault must not fail a job, so none is refused while workers are missing or arriving.
        let failure_ms = now.timeouts.failure_ms();
        let may_return = |machine| {
            registry.node_conn(machine).is_none()
                && !state.is_drained(machine)
                && registry.quiet_ms(machine, now.ms) < RETURN_TIMEOUTS * failure_ms
        };
        let has_fitted = declared.is_within(job.fitted) || declared.is_within(job.admitted);
        let op = if !has_fitted && declared.fits(memories(&best)) {
            JobOp::Fitted(declared)
        } else if !registry.is_unchanged_for(failure_ms, now.ms) {
            return;
        } else if !has_fitted {
            if registry.machines().any(may_return) {
                return;
            }
            JobOp::Fail(refusal(declared, &best))
        } else if !job.is_running() || job.allocation.stop.is_some() {
            return;
        } else {
            let reason =
                format!("its workers cannot hold the {} that it declares", size(declared.bytes));
            JobOp::Requeue { reason }
        };
        self.proposal = out.propose_for_job(job, op);
    }
}

/// `idle` in an order in which the first `wanted` can hold `job`, if there is one.
pub fn arrange<W: Borrow<WorkerInfo> + Clone>(
    job: &Job,
    idle: &[W],
    wanted: usize,
) -> Option<Vec<W>> {
    let declared = Footprint::of(&job.history.head_structure);
    // As in a rollback, lists hold up only a job that would have fewer workers than before.
    let fits = |workers: &[W]| {
        declared.fits(memories(workers))
            && (wanted >= job.allocation.strength
                || job.would_hold_lists(workers.iter().map(W::borrow), 0))
    };
    if fits(idle.get(..wanted)?) {
        return Some(idle.to_vec());
    }
    let mut sorted = roomiest(idle.to_vec(), idle.len());
    // In order of name, so that one machine's workers get neighbouring partitions.
    sorted[..wanted].sort_by(|a, b| a.borrow().name.cmp(&b.borrow().name));
    fits(&sorted[..wanted]).then_some(sorted)
}

/// Chooses among `candidates` the workers for so many `vacancies` beside those that are `kept`.
/// The first that can hold a `share` of this many bytes are preferred. If the job's fields would not
/// fit then, the largest are chosen, and more of them if the job may have more.
///
/// Returns `None` if the fields would not fit even so.
pub fn fill_vacancies(
    job: &Job,
    kept: &[&WorkerInfo],
    mut candidates: Vec<&WorkerInfo>,
    vacancies: usize,
    share: u64,
) -> Option<Vec<WorkerInfo>> {
    let choose = |candidates: &[&WorkerInfo], count: usize| {
        let chosen = &candidates[..count.min(candidates.len())];
        let fits = job.would_fit(kept.iter().chain(chosen).copied());
        fits.then(|| chosen.iter().copied().cloned().collect())
    };
    candidates.sort_by_key(|worker| Reverse(worker.memory_bytes.min(share)));
    choose(&candidates, vacancies).or_else(|| {
        candidates.sort_by_key(|worker| Reverse(worker.memory_bytes));
        let most =
            job.spec.workers.map_or(candidates.len(), |n| (n as usize).saturating_sub(kept.len()));
        choose(&candidates, most)?;
        (vacancies.min(most)..=most).find_map(|count| choose(&candidates, count))
    })
}

/// The most that one of `these` ranks holds.
pub fn largest_share(job: &Job, ranks: &Ranks, these: &BTreeSet<RankId>) -> u64 {
    let reported = |rank| ranks.state_bytes_of(rank);
    let planner = job.placement.planner(&job.run.structure, &reported);
    these.iter().map(|&rank| planner.held(rank)).max().unwrap_or(0)
}

fn roomiest<W: Borrow<WorkerInfo>>(mut workers: Vec<W>, count: usize) -> Vec<W> {
    workers.sort_by_key(|worker| Reverse(worker.borrow().memory_bytes));
    workers.truncate(count);
    workers
}

fn memories(workers: &[impl Borrow<WorkerInfo>]) -> impl Iterator<Item = u64> {
    workers.iter().map(|worker| worker.borrow().memory_bytes)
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
