//! Hands out idle workers, to queued jobs in turn and to running jobs that lack some, and takes back
//! those that waiting jobs have claimed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use stencil_protocol::words::list;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, RankId, WorkerName};

use super::memory_admission::{arrange, fill_vacancies, largest_share};
use super::sharing::{Pool, yields_to};
use crate::State;
use crate::leader::job::{Ranks, Topic};
use crate::leader::{Clock, Jobs, Output, Proposal, Registry};
use crate::state::{AttemptOp, Job, JobOp, Phase, PlannedPatch};

/// Workers that connect within this of each other join a job in one patch.
const ARRIVALS_MS: u64 = 300;
const REVIEW_MS: u64 = 1000;
/// After a change. A review costs O(workers), and thousands may connect at once.
const DIRTY_REVIEW_MS: u64 = 50;
/// A worker that a job has freed waits this long for the next member of an ensemble, before a running
/// job grows onto it. It also waits for as long as it would take to get a share and give it back.
const REST_MS: u64 = 5_000;
const THERE_AND_BACK_BYTES_PER_MS: u64 = 250_000;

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
        let proposal = running(state)
            .find_map(|job| review.step(job, &mut jobs.touch(job.id).ranks, false, out))
            .or_else(|| review.share(jobs, out));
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
    let taken = running(state).map(vacancies).sum();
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
    let waits = |job: &&Job| job.phase == Phase::Queued && job.allocation.stop.is_none();
    let mut queued = Vec::from_iter(state.live.values().filter(waits).filter(is_ready));
    queued.sort_by_key(|job| Reverse(job.spec.priority));
    queued.into_iter()
}

/// An equal share, among the jobs of its priority that named no number, of the `total` of workers
/// less those that other jobs would keep. For a queued job, the other queued ones count too,
/// even while their submitted drivers are starting.
fn fair_share(state: &State, job: &Job, total: usize) -> f64 {
    let has_driver = |it: &Job| it.drivers.key.is_some() || it.drivers.submitted.is_some();
    let counts = |it: &&Job| it.is_running() || (it.phase == job.phase && has_driver(it));
    let others = state.live.values().filter(counts).filter(|it| it.id != job.id);
    let peers = others.clone().filter(|it| yields_to(it, job) && yields_to(job, it)).count();
    let kept = others.filter(|it| !yields_to(it, job)).map(|it| it.allocation.iter().len());
    total.saturating_sub(kept.sum()) as f64 / (1 + peers) as f64
}

/// Has a job give up those of its ranks that are claimed.
fn shrink(job: &Job, pool: &Pool, jobs: &mut Jobs, out: &mut Output) -> Option<Proposal> {
    let own = pool.claimed.iter().filter_map(|it| it.holder.filter(|it| it.0.id == job.id));
    let (leaving, ranks) = (BTreeSet::from_iter(own.map(|it| it.1)), &mut jobs.touch(job.id).ranks);
    if leaving.is_empty() || ranks.is_changing(out) {
        return None;
    }
    if job.run.placed {
        let mut patch = plan_allocation(job, ranks, leaving.clone(), Vec::new(), 0)?;
        patch.reason = format!("the job gives up {} of its workers", leaving.len());
        ranks.await_change(out.propose_for_attempt(job, AttemptOp::Patch(patch.into())));
    }
    Some(out.propose_for_job(job, JobOp::Shrink(leaving)))
}

fn running(state: &State) -> impl Iterator<Item = &Job> {
    state.live.values().filter(|job| job.is_running())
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
    /// Starts a queued job, or frees workers for the jobs that wait, or else lets a job grow. The queue
    /// goes by priority and then by age, but a job that the cluster is too small for blocks no other.
    fn share(&mut self, jobs: &mut Jobs, out: &mut Output) -> Option<Proposal> {
        let Self { state, registry, now, .. } = *self;
        if registry.expects_fresh_worker(now.ms) {
            return None;
        }
        let (mut pool, all) = (Pool::new(state, registry, jobs), registry.undrained(state));
        let (total, mut is_first, mut is_behind) = (all.len(), true, false);
        for job in queued(state) {
            let (workers, spares) = self.demand(job);
            let share = (!is_behind).then(|| fair_share(state, job, total) as usize);
            let claim = share.and_then(|share| pool.claim_start(job, (workers, spares), share));
            if let Some(claim) =
                claim.as_ref().filter(|it| is_first && it.iter().all(|it| it.is_idle))
            {
                let mut workers = Vec::from_iter(claim.iter().map(|it| it.worker.clone()));
                let spares = workers.split_off(workers.len() - spares);
                let round_trip_us = registry.resources(workers.iter()).round_trip_us;
                let start = JobOp::Start { workers, spares, round_trip_us };
                let (proposal, it) = (out.propose_for_job(job, start), jobs.touch(job.id));
                it.notices.set(Topic::Workers, None);
                it.checkpoints.check_machines(job, registry.node_conns().len(), now, out);
                return Some(proposal);
            }
            let most = workers.unwrap_or(total.saturating_sub(spares));
            let is_too_large = arrange(job, &all, most).is_none();
            let asked = workers.unwrap_or(1) + spares;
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
                _ if claim.is_some() => "the job is queued while others hand over workers".into(),
                _ if is_behind => "the job is queued behind another that waits for workers".into(),
                _ => "the job is queued until other jobs free the workers that it needs".into(),
            };
            jobs.touch(job.id).notices.set(Topic::Workers, now.has_heard_all().then_some(&text));
            if (asked <= total && !is_too_large) || !now.has_heard_all() {
                (is_first, is_behind) = (false, claim.is_none());
            }
        }
        // Workers that are idle may still be looking for a new leader.
        let mut holders = running(state).filter(|_| now.has_heard_all());
        let shrunk = holders.find_map(|job| shrink(job, &pool, jobs, out));
        shrunk.or_else(|| is_first.then(|| self.expand(&pool, total, jobs, out))?)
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

    /// Lets a job that named no number of workers grow to its share, onto idle ones that have rested.
    fn expand(
        &mut self,
        pool: &Pool,
        total: usize,
        jobs: &mut Jobs,
        out: &mut Output,
    ) -> Option<Proposal> {
        let Self { state, registry, now, .. } = *self;
        let mut growing = Vec::from_iter(running(state).filter(|it| it.allocation.stop.is_none()));
        growing.sort_by_key(|job| (Reverse(job.spec.priority), job.allocation.iter().len()));
        growing.into_iter().filter(|job| job.spec.workers.is_none()).find_map(|job| {
            let (idle, ranks) = (pool.open_to(job, false), &mut jobs.touch(job.id).ranks);
            let size = job.allocation.staying().count();
            let moving_ms = ranks.state_bytes() / size.max(1) as u64 / THERE_AND_BACK_BYTES_PER_MS;
            idle.iter().find(|it| registry.rested_ms(it.worker, now.ms) >= REST_MS + moving_ms)?;
            let more = (fair_share(state, job, total).ceil() as usize).saturating_sub(size);
            self.idle = idle.iter().take(more).map(|it| it.worker.clone()).collect();
            self.step(job, ranks, true, out)
        })
    }

    /// Makes one step toward the allocation that the job should have. With `expand`, a job that asked
    /// for all workers takes all that are in `idle`.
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
        let plan =
            if job.spec.balance { planner.grow_by_cost(&joining) } else { planner.grow(&joining) };
        (plan, format!("{names} joined"))
    } else {
        let machines =
            evicted.iter().filter_map(|&id| Some(&job.allocation.get(id)?.info.name.machine));
        let machines = list(machines.collect::<BTreeSet<_>>());
        (planner.drain(&evicted, &joining), format!("{machines} must be left without work"))
    };
    Some(PlannedPatch { base: job.placement.epoch(), plan: plan.ok()?, new_workers, reason })
}
