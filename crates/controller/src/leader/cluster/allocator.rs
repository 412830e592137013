//! Hands out idle workers, to queued jobs in turn and to running jobs that lack some, and takes back
//! those that waiting jobs have claimed.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use stencil_protocol::words::{count, list};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, RankId, WorkerName};

use super::memory_admission::{arrange, fill_vacancies, largest_share};
use super::sharing::{Cost, Offer, Pool, are_peers};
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
const REST_MS: RangeInclusive<u64> = 5_000..=60_000;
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
    queued(state)
        .into_iter()
        .find(|job| fits(job, &all))
        .is_some_and(|first| fits(first, &review.idle))
}

/// The jobs that wait for workers, in turn.
fn queued(state: &State) -> Vec<&Job> {
    let is_ready = |job: &&Job| job.drivers.key.is_some() && !job.exports.is_importing;
    let mut queued = Vec::from_iter(unstarted(state).filter(is_ready));
    queued.sort_by_key(|job| Reverse(job.spec.priority));
    queued
}

/// Those, and the jobs that are about to join them.
fn unstarted(state: &State) -> impl Iterator<Item = &Job> {
    let waits = |job: &&Job| job.phase == Phase::Queued && job.allocation.stop.is_none();
    let has_driver = |job: &&Job| job.drivers.key.is_some() || job.drivers.submitted.is_some();
    state.live.values().filter(waits).filter(has_driver)
}

fn running(state: &State) -> impl Iterator<Item = &Job> {
    state.live.values().filter(|job| job.is_running())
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
    /// Starts a queued job, or frees workers for the jobs that wait, or else lets a job grow.
    fn share(&mut self, jobs: &mut Jobs, out: &mut Output) -> Option<Proposal> {
        let Self { state, registry, now, .. } = *self;
        if registry.expects_fresh_worker(now.ms) {
            return None;
        }
        let mut pool = Pool::new(state, registry, jobs);
        for job in
            running(state).filter(|job| job.unlike.is_empty() && job.allocation.stop.is_none())
        {
            let stalled = jobs.get(job.id).filter(|led| led.needs().lacks_workers);
            let asked = job.spec.workers.map_or(0, |_| job.allocation.strength);
            let lacking = asked.saturating_sub(job.allocation.staying().count())
                + stalled.map_or(0, |led| led.ranks.absent().len().max(1));
            if lacking > 0 {
                let open = pool.open_to(job, Cost::Shrinking);
                pool.claim(&open[..lacking.min(open.len())]);
            }
        }
        match self.admit(&mut pool, jobs, out) {
            Queue::Admitted(proposal) => Some(proposal),
            Queue::Blocked => self.take_back(&pool.claimed, jobs, out),
            Queue::Empty => {
                self.take_back(&pool.claimed, jobs, out).or_else(|| self.expand(&pool, jobs, out))
            }
        }
    }

    /// By priority, and then first come, first served. A job that the cluster is too small for blocks
    /// no other.
    fn admit(&self, pool: &mut Pool, jobs: &mut Jobs, out: &mut Output) -> Queue {
        let Self { state, registry, now, .. } = *self;
        let (mut queue, mut all, mut is_behind) = (Queue::Empty, None, false);
        for job in queued(state) {
            let (workers, spares) = self.demand(job);
            let claim = (!is_behind).then(|| {
                let waiting = unstarted(state).filter(|it| it.id >= job.id && are_peers(it, job));
                let least = workers.unwrap_or_else(|| pool.fair_share(job, waiting.count()));
                pool.claim_start(job, least..=workers.unwrap_or(usize::MAX), spares)
            });
            let claim = claim.flatten();
            if let (Queue::Empty, Some(claim)) = (&queue, &claim)
                && claim.iter().all(|it| it.cost == Cost::Nothing)
            {
                let mut workers = Vec::from_iter(claim.iter().map(|it| it.worker.clone()));
                let spares = workers.split_off(workers.len() - spares);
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
                _ if claim.is_some() => {
                    "the job is queued while other jobs hand over workers".into()
                }
                _ if is_behind => {
                    "the job is queued for workers, behind one that came first or has \
                                   a higher priority"
                        .into()
                }
                _ => "the job is queued until other jobs free the workers that it needs".into(),
            };
            jobs.touch(job.id).notices.set(Topic::Workers, now.has_heard_all().then_some(&text));
            if (asked <= total && !is_too_large) || !now.has_heard_all() {
                (queue, is_behind) = (Queue::Blocked, claim.is_none());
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

    /// Has one of the jobs whose ranks are `claimed` give them up.
    fn take_back(
        &mut self,
        claimed: &[Offer],
        jobs: &mut Jobs,
        out: &mut Output,
    ) -> Option<Proposal> {
        // Workers that are idle may still be looking for a new leader.
        let claimed = if self.now.has_heard_all() { claimed } else { &[] };
        // A preemption may free so many workers that no other job need shrink.
        if let Some((job, _)) =
            claimed.iter().find(|it| it.cost == Cost::Preemption).and_then(|it| it.holder)
        {
            let reason = "a job of higher priority needs its workers".into();
            return Some(out.propose_for_job(job, JobOp::Requeue { reason }));
        }
        running(self.state).find_map(|job| {
            let own = claimed.iter().filter_map(|it| it.holder.filter(|it| it.0.id == job.id));
            let leaving =
                Some(BTreeSet::from_iter(own.map(|it| it.1))).filter(|it| !it.is_empty())?;
            let ranks = &mut jobs.touch(job.id).ranks;
            if ranks.is_changing(out) {
                self.must_repeat = true;
                return None;
            }
            let patch = match job.run.placed {
                true => Some(plan_allocation(job, ranks, leaving.clone(), Vec::new(), 0)?),
                false => None,
            };
            let reason = match job.spec.workers {
                Some(_) => format!("it asks for {} fewer", count(leaving.len(), "worker")),
                None => format!("it gives {} to other jobs", count(leaving.len(), "worker")),
            };
            let mut proposal = out.propose_for_job(job, JobOp::Shrink(leaving));
            if let Some(patch) = patch {
                let patch = Box::new(PlannedPatch { reason, ..patch });
                proposal = out.propose_for_attempt(job, AttemptOp::Patch(patch));
            }
            ranks.await_change(proposal);
            Some(proposal)
        })
    }

    /// Of the jobs that named no number of workers, those of the highest priority share the idle ones.
    fn expand(&mut self, pool: &Pool, jobs: &mut Jobs, out: &mut Output) -> Option<Proposal> {
        let Self { state, registry, now, .. } = *self;
        let may_grow = |job: &&Job| job.spec.workers.is_none() && job.allocation.stop.is_none();
        let first = running(state).filter(may_grow).max_by_key(|job| job.spec.priority)?;
        let size = |job: &Job| job.allocation.staying().count();
        let mut peers =
            Vec::from_iter(running(state).filter(may_grow).filter(|it| are_peers(it, first)));
        peers.sort_by_key(|job| size(job));
        let idle = pool.open_to(first, Cost::Nothing);
        let rested_ms = idle.iter().map(|it| registry.rested_ms(it.worker, now.ms)).max()?;
        let share = peers.iter().fold(idle.len(), |all, job| all + size(job)).div_ceil(peers.len());
        peers.into_iter().find_map(|job| {
            let ranks = &mut jobs.touch(job.id).ranks;
            let moving_ms =
                ranks.state_bytes() / size(job).max(1) as u64 / THERE_AND_BACK_BYTES_PER_MS;
            let is_due = rested_ms >= (REST_MS.start() + moving_ms).min(*REST_MS.end());
            let more = if is_due { share.saturating_sub(size(job)) } else { 0 };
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
        (planner.grow(&joining), format!("{names} joined"))
    } else {
        let machines =
            evicted.iter().filter_map(|&id| Some(&job.allocation.get(id)?.info.name.machine));
        let machines = list(machines.collect::<BTreeSet<_>>());
        (planner.drain(&evicted, &joining), format!("{machines} must be left without work"))
    };
    Some(PlannedPatch { base: job.placement.epoch(), plan: plan.ok()?, new_workers, reason })
}
