//! Hands out idle workers: to queued jobs in turn, and to running jobs that lack some.

use std::collections::{BTreeSet, VecDeque};

use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{RankId, WorkerName};

use super::memory_admission::arrange;
use crate::State;
use crate::leader::job::notices::Topic;
use crate::leader::{JobCoordinator, Leader, Proposal, Scene, list};
use crate::state::{AttemptOp, Job, JobOp, PlannedPatch};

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
}

impl Leader {
    pub fn allocate(&mut self, state: &State) {
        let now = self.now_ms();
        let gap = if self.allocator.dirty { DIRTY_REVIEW_MS } else { REVIEW_MS };
        if self.allocator.reviewed_ms.is_some_and(|then| now < then + gap)
            || !self.out.is_applied(self.allocator.proposal)
            || state.live.is_empty()
        {
            return;
        }
        (self.allocator.reviewed_ms, self.allocator.dirty) = (Some(now), false);
        let idle: Vec<_> = self.registry.idle(state).cloned().collect();
        // Jobs that run come first, but only for what they started with.
        let running = || state.live.values().filter(|job| job.started).map(|job| job.id);
        let reallocate = |leader: &mut Self, expand| {
            running().find_map(|id| {
                leader.coordinate(state, id, |job, s| job.reallocate(s, &idle, expand))?
            })
        };
        let proposal = reallocate(self, false).or_else(|| match self.admit(state, &idle) {
            Queue::Admitted(proposal) => Some(proposal),
            Queue::Blocked => None,
            Queue::Empty => reallocate(self, true),
        });
        if let Some(proposal) = proposal {
            self.allocator = Allocator { proposal, ..Allocator::default() };
        }
    }

    /// First come, first served, but a job that the cluster is too small for blocks nobody.
    fn admit(&mut self, state: &State, idle: &[WorkerInfo]) -> Queue {
        if self.registry.used.are_expected_back(self.now_ms()) {
            return Queue::Blocked;
        }
        let mut queue = Queue::Empty;
        let mut all = None;
        let is_ready =
            |job: &&Job| job.driver.is_some() && !job.is_suspended && !job.exports.is_importing;
        for job in state.live.values().filter(|job| !job.started).filter(is_ready) {
            let spares = job.spec.spares as usize;
            let wanted =
                job.spec.workers.map_or(idle.len().saturating_sub(spares).max(1), |n| n as usize);
            if wanted + spares <= idle.len()
                && matches!(queue, Queue::Empty)
                && let Some(idle) = arrange(job, idle, wanted)
            {
                let start =
                    JobOp::Start(idle[..wanted].to_vec(), idle[idle.len() - spares..].to_vec());
                let proposal = self.out.propose_for_job(job, start);
                self.coordinate(state, job.id, |job, scene| {
                    job.notices.set(Topic::Workers, None);
                    let has_heard_all = job.has_heard_all(scene);
                    job.checkpoints.check_machines(scene, has_heard_all);
                });
                return Queue::Admitted(proposal);
            }
            let fit = |worker: &&WorkerInfo| !state.is_drained(&worker.name.machine);
            let all = all.get_or_insert_with(|| {
                Vec::from_iter(self.registry.all_usable().filter(fit).cloned())
            });
            let total = all.len();
            let most = job.spec.workers.map_or(total.saturating_sub(spares), |n| n as usize);
            let is_too_large = arrange(job, all, most).is_none();
            let asked = wanted + spares;
            let text = match asked > total {
                true => format!(
                    "the job needs {asked} workers and the cluster has {total}, so it waits until \
                     more join; add machines, or cancel it and ask for fewer"
                ),
                false if is_too_large => {
                    "the job waits for workers with enough memory; add machines".into()
                }
                false => "the job is queued until other jobs free the workers that it needs".into(),
            };
            let known = self.coordinate(state, job.id, |job, scene| {
                let known = job.has_heard_all(scene);
                job.notices.set(Topic::Workers, known.then_some(&text));
                known
            });
            if (asked <= total && !is_too_large) || known != Some(true) {
                queue = Queue::Blocked;
            }
        }
        queue
    }
}

enum Queue {
    Empty,
    Blocked,
    Admitted(Proposal),
}

impl JobCoordinator {
    /// Makes one step toward the allocation that the job should have. With `expand`, a job that asked
    /// for all workers takes all.
    fn reallocate(
        &mut self,
        scene: &mut Scene,
        idle: &[WorkerInfo],
        expand: bool,
    ) -> Option<Proposal> {
        let (job, state) = (scene.job, scene.state);
        let ranks = job.allocation.staying().count();
        let is_excluded = |name: &WorkerName| {
            state.excluded.contains_key(&name.machine) || job.unlike.contains_key(&name.machine)
        };
        let evicted = job.allocation.staying().filter(|(_, worker)| is_excluded(&worker.name));
        let evicted: BTreeSet<_> = evicted.map(|(id, _)| id).collect();
        let spares = job.allocation.spares().filter(|name| !is_excluded(name));
        let spares: Vec<_> = spares.filter_map(|name| scene.registry.usable(name)).collect();
        let idle = idle.iter().filter(|worker| !is_excluded(&worker.name));
        let mut candidates: VecDeque<_> = spares.iter().copied().chain(idle).cloned().collect();

        let mut vacancies = (job.allocation.strength + evicted.len()).saturating_sub(ranks);
        if expand && job.spec.workers.is_none() {
            vacancies = vacancies.max(candidates.len().saturating_sub(job.spec.spares as usize));
        }
        let new_workers: Vec<_> = candidates.drain(..vacancies.min(candidates.len())).collect();
        if !evicted.is_empty() || !new_workers.is_empty() {
            let more_may_come = scene.now_ms < scene.registry.changed_ms + ARRIVALS_MS;
            if !self.is_steady(scene) || (more_may_come && evicted.is_empty()) {
                scene.allocator.mark_dirty();
                return None;
            }
            let patch = self.plan_allocation(scene, evicted, new_workers)?;
            self.rearranging =
                scene.out.propose_for_attempt(job, AttemptOp::Patch(Box::new(patch)));
            return Some(self.rearranging);
        }
        // A spare that is away may only be restarting, or finding the new leader.
        let settled = scene.now_ms >= scene.registry.changed_ms + scene.timeouts.failure_ms();
        let away = job.allocation.spares().len() - spares.len();
        candidates.truncate(job.spec.spares as usize);
        let improves = if away > 0 { settled } else { candidates.len() > spares.len() };
        improves.then(|| scene.out.propose_for_job(job, JobOp::Reserve(candidates.into())))
    }

    /// Whether the job has its shares and all its ranks, and no change to them is in flight.
    pub fn is_steady(&self, scene: &Scene) -> bool {
        scene.job.run.placed && self.is_sound() && scene.out.is_applied(self.rearranging)
    }

    fn plan_allocation(
        &self,
        scene: &Scene,
        evicted: BTreeSet<RankId>,
        new_workers: Vec<WorkerInfo>,
    ) -> Option<PlannedPatch> {
        let job: &Job = scene.job;
        let held = |rank| self.view.assignments.state_bytes_of(rank);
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
}
