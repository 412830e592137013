//! Hands out idle workers: to queued jobs in turn, and to running jobs that lack some.

use std::collections::BTreeSet;

use stencil_protocol::words::list;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, RankId, WorkerName};

use super::memory_admission::{arrange, fill_vacancies, largest_share};
use crate::State;
use crate::leader::job::{Ranks, Topic};
use crate::leader::{Clock, Jobs, Output, Proposal, Registry};
use crate::state::{AttemptOp, Job, JobOp, Phase, PlannedPatch};

/// Workers that connect within this of each other join a job in one patch.
const ARRIVALS_MS: u64 = 300;
const REVIEW_MS: u64 = 1000;
/// After a change. A review costs O(workers), and thousands may connect at once.
const DIRTY_REVIEW_MS: u64 = 50;

#[derive(Default)]
pub struct Allocator {
    /// Only one proposal that takes idle workers is in flight.
    proposal: Proposal,
    dirty: bool,
    reviewed_ms: Option<u64>,
}

impl Allocator {
    /// Workers have come or gone.
    pub fn mark_dirty(&mut self) {
        self.dirty = true;
    }

    /// Someone waits for the result.
    pub fn hurry(&mut self) {
        self.reviewed_ms = None;
    }

    /// Makes at most one proposal that takes idle workers, if a review is due.
    pub fn poll(
        &mut self,
        state: &State,
        registry: &Registry,
        jobs: &mut Jobs,
        now: Clock,
        out: &mut Output,
    ) {
        let gap_ms = if self.dirty { DIRTY_REVIEW_MS } else { REVIEW_MS };
        if self.reviewed_ms.is_some_and(|then_ms| now.ms < then_ms + gap_ms)
            || !out.is_applied(self.proposal)
            || state.live.is_empty()
        {
            return;
        }
        let idle = registry.idle(state).cloned().collect();
        let mut review = Review { state, registry, idle, now, must_repeat: false };
        // Jobs that run come first, but only for what they started with.
        let proposal =
            review.reallocate(jobs, false, out).or_else(|| match review.admit(jobs, out) {
                Queue::Admitted(proposal) => Some(proposal),
                Queue::Blocked => None,
                Queue::Empty => review.reallocate(jobs, true, out),
            });
        (self.reviewed_ms, self.dirty) = (Some(now.ms), review.must_repeat);
        if let Some(proposal) = proposal {
            *self = Self { proposal, ..Self::default() };
        }
    }
}

/// Whether a queued job could start, if the quarantines of the `returning` machines ended.
pub fn would_admit(
    state: &State,
    registry: &Registry,
    returning: &[&MachineName],
    now: Clock,
) -> bool {
    let returns = |it: &&WorkerInfo| {
        returning.contains(&&it.name.machine) && state.holder(&it.name).is_none()
    };
    let idle = registry.idle(state).chain(registry.all_usable().filter(returns));
    // Jobs that run come first.
    let vacancies = |job: &Job| {
        job.allocation.strength.saturating_sub(job.allocation.staying().count())
            + (job.spec.spares as usize).saturating_sub(job.allocation.spares().len())
    };
    let taken = state.live.values().filter(|job| job.is_running()).map(vacancies).sum();
    let idle = idle.skip(taken).cloned().collect();
    let review = Review { state, registry, idle, now, must_repeat: false };
    let fits = |job: &Job, workers: &[WorkerInfo]| {
        let (wanted, spares) = review.demand(job);
        let wanted = wanted.unwrap_or(workers.len().saturating_sub(spares).max(1));
        wanted + spares <= workers.len() && arrange(job, workers, wanted).is_some()
    };
    let all = registry.undrained(state);
    queued(state).find(|job| fits(job, &all)).is_some_and(|first| fits(first, &review.idle))
}

/// The jobs that wait for workers, in turn.
fn queued(state: &State) -> impl Iterator<Item = &Job> {
    let is_ready = |job: &&Job| job.drivers.key.is_some() && !job.exports.is_importing;
    state.live.values().filter(|job| job.phase == Phase::Queued).filter(is_ready)
}

enum Queue {
    Empty,
    Blocked,
    Admitted(Proposal),
}

/// One look at the idle workers.
struct Review<'a> {
    state: &'a State,
    registry: &'a Registry,
    idle: Vec<WorkerInfo>,
    now: Clock,
    /// Whether some job is due a change that it cannot take yet.
    must_repeat: bool,
}

impl Review<'_> {
    /// First come, first served, but a job that the cluster is too small for blocks no other.
    fn admit(&self, jobs: &mut Jobs, out: &mut Output) -> Queue {
        let Self { state, registry, ref idle, now, .. } = *self;
        if registry.expects_fresh_worker(now.ms) {
            return Queue::Blocked;
        }
        let mut queue = Queue::Empty;
        let mut all = None;
        for job in queued(state) {
            let (workers, spares) = self.demand(job);
            let wanted = workers.unwrap_or(idle.len().saturating_sub(spares).max(1));
            if wanted + spares <= idle.len()
                && matches!(queue, Queue::Empty)
                && let Some(idle) = arrange(job, idle, wanted)
            {
                let (workers, spares) =
                    (idle[..wanted].to_vec(), idle[idle.len() - spares..].to_vec());
                let round_trip_us = registry.resources(workers.iter()).round_trip_us;
                let start = JobOp::Start { workers, spares, round_trip_us };
                let (proposal, it) = (out.propose_for_job(job, start), jobs.touch(job.id));
                it.notices.set(Topic::Workers, None);
                it.checkpoints.check_machines(job, registry.node_conns().len(), now, out);
                return Queue::Admitted(proposal);
            }
            let all = all.get_or_insert_with(|| registry.undrained(state));
            let total = all.len();
            let most = workers.unwrap_or(total.saturating_sub(spares));
            let is_too_large = arrange(job, all, most).is_none();
            let asked = wanted + spares;
            let text = match asked > total {
                true if job.allocation.strength == 0 => format!(
                    "the job needs {asked} workers and the cluster has {total}, so it waits until \
                     more join; add machines, or cancel it and ask for fewer"
                ),
                true => format!(
                    "the job waits for workers to join, since it needs {asked} and the cluster has \
                     {total}; add machines if none are on their way"
                ),
                _ if is_too_large => {
                    "the job waits for workers with enough memory; add machines".into()
                }
                _ => "the job is queued until other jobs free the workers that it needs".into(),
            };
            jobs.touch(job.id).notices.set(Topic::Workers, now.has_heard_all().then_some(&text));
            if (asked <= total && !is_too_large) || !now.has_heard_all() {
                queue = Queue::Blocked;
            }
        }
        queue
    }

    /// The workers and the spares that a queued job waits for. One that has run makes do with a
    /// cluster that has shrunk, as it would have if it had never stopped.
    fn demand(&self, job: &Job) -> (Option<usize>, usize) {
        let Self { state, registry, now, .. } = *self;
        let (workers, spares) = (job.spec.workers.map(|n| n as usize), job.spec.spares as usize);
        if job.allocation.strength == 0 || !now.has_heard_all() {
            return (workers, spares);
        }
        let total = registry.undrained(state).len();
        let spares = spares.min(total.saturating_sub(job.allocation.strength));
        (workers.map(|n| n.min(total.max(1))), spares)
    }

    fn reallocate(&mut self, jobs: &mut Jobs, expand: bool, out: &mut Output) -> Option<Proposal> {
        let mut running = self.state.live.values().filter(|job| job.is_running());
        running.find_map(|job| self.step(job, &mut jobs.touch(job.id).ranks, expand, out))
    }

    /// Makes one step toward the allocation that the job should have. With `expand`, a job that asked
    /// for all workers takes all.
    fn step(
        &mut self,
        job: &Job,
        ranks: &mut Ranks,
        expand: bool,
        out: &mut Output,
    ) -> Option<Proposal> {
        let Self { state, registry, ref idle, now, .. } = *self;
        let is_excluded = |name: &WorkerName| {
            state.excluded.contains_key(&name.machine) || job.unlike.contains_key(&name.machine)
        };
        let evicted = job.allocation.staying().filter(|(_, worker)| is_excluded(&worker.name));
        let evicted: BTreeSet<_> = evicted.map(|(id, _)| id).collect();
        let spares = job.allocation.spares().filter(|name| !is_excluded(name));
        let spares: Vec<_> = spares.filter_map(|name| registry.usable(name)).collect();
        let idle = idle.iter().filter(|worker| !is_excluded(&worker.name));
        let candidates: Vec<_> = spares.iter().copied().chain(idle).collect();

        let mut vacancies = (job.allocation.strength + evicted.len())
            .saturating_sub(job.allocation.staying().count());
        if expand && job.spec.workers.is_none() {
            vacancies = vacancies.max(candidates.len().saturating_sub(job.spec.spares as usize));
        }
        if !evicted.is_empty() || (vacancies > 0 && !candidates.is_empty()) {
            let more_may_come = !registry.is_unchanged_for(ARRIVALS_MS, now.ms);
            if !ranks.is_steady(job, out) || (more_may_come && evicted.is_empty()) {
                self.must_repeat = true;
                return None;
            }
            let patch = Box::new(plan_allocation(job, ranks, evicted, candidates, vacancies)?);
            let proposal = out.propose_for_attempt(job, AttemptOp::Patch(patch));
            ranks.await_change(proposal);
            return Some(proposal);
        }
        // A spare that is away may only be restarting, or finding the new leader.
        let settled = registry.is_unchanged_for(now.timeouts.failure_ms(), now.ms);
        let away = job.allocation.spares().len() - spares.len();
        let candidates =
            Vec::from_iter(candidates.into_iter().take(job.spec.spares as usize).cloned());
        let improves = if away > 0 { settled } else { candidates.len() > spares.len() };
        improves.then(|| out.propose_for_job(job, JobOp::Reserve(candidates)))
    }
}

/// The patch that empties the `evicted` ranks and fills the `vacancies`, if the job would still fit.
pub fn plan_allocation(
    job: &Job,
    ranks: &Ranks,
    evicted: BTreeSet<RankId>,
    candidates: Vec<&WorkerInfo>,
    vacancies: usize,
) -> Option<PlannedPatch> {
    let kept = job.allocation.staying().filter(|(id, _)| !evicted.contains(id));
    let (kept, share) = (Vec::from_iter(kept.map(|it| it.1)), largest_share(job, ranks, &evicted));
    let new_workers = fill_vacancies(job, &kept, candidates, vacancies, share)?;
    let held = |rank| ranks.state_bytes_of(rank);
    let planner = job.placement.planner(&job.run.structure, &held);
    let joining = job.allocation.capacities(&new_workers);
    let (plan, reason) = if evicted.is_empty() {
        let names = list(new_workers.iter().map(|worker| &worker.name));
        (planner.grow(&joining), format!("{names} joined"))
    } else {
        let machines =
            evicted.iter().filter_map(|&id| Some(&job.allocation.get(id)?.info.name.machine));
        let machines = list(machines.collect::<BTreeSet<_>>());
        (planner.drain(&evicted, &joining), format!("{machines} must be left without work"))
    };
    Some(PlannedPatch { base: job.placement.epoch(), plan: plan.ok()?, new_workers, reason })
}
