//! Decides whose workers a waiting job gets (`journal/sharing.md`).
//!
//! A [`Pool`] lists the workers that could be had: the idle ones, then those that are being freed, and
//! then the ranks that jobs could do without. Waiting jobs claim from it in turn. It is made afresh at
//! each review, so a new leader needs to know nothing of the last one's.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use stencil_placement::Footprint;
use stencil_protocol::RankId;
use stencil_protocol::worker::WorkerInfo;

use super::memory_admission::{arrange, fill_vacancies, largest_share};
use crate::State;
use crate::leader::{JobCoordinator, Jobs, Registry};
use crate::state::Job;

#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub worker: &'a WorkerInfo,
    pub is_idle: bool,
    /// The job that would have to shrink for it, and its rank there.
    pub holder: Option<(&'a Job, RankId)>,
}

impl Borrow<WorkerInfo> for Offer<'_> {
    fn borrow(&self) -> &WorkerInfo {
        self.worker
    }
}

pub struct Pool<'a> {
    offers: Vec<Offer<'a>>,
    /// What jobs have claimed, and the ranks that a job has beyond the number that it asks for.
    pub claimed: Vec<Offer<'a>>,
}

impl<'a> Pool<'a> {
    /// The running jobs that lack workers have made their claims.
    pub fn new(state: &'a State, registry: &'a Registry, jobs: &Jobs) -> Self {
        let running = state.live.values().filter(|job| job.is_running());
        let running = Vec::from_iter(running.filter_map(|job| Some((job, jobs.get(job.id)?))));
        let (mut freed, mut spare) = (Vec::from_iter(registry.restarting()), Vec::new());
        for &(job, led) in running.iter().filter(|it| it.1.ranks.is_sound()) {
            freed.extend(job.allocation.iter().filter_map(|(_, it)| it.left.map(|_| &it.info)));
            let mut ranks = Vec::from_iter(job.allocation.staying());
            ranks.retain(|it| registry.takes_work(state, it.1));
            for (place, (id, worker)) in spare_ranks(job, led.ranks.state_bytes(), ranks) {
                let offer = Offer { worker, is_idle: false, holder: Some((job, id)) };
                spare.push((job.spec.workers.is_none(), job.spec.priority, Reverse(place), offer));
            }
        }
        // Of the jobs of lowest priority, the largest shrinks first.
        spare.sort_by_key(|it| (it.0, it.1, it.2));
        let claimed = spare.extract_if(.., |it| !it.0).map(|it| it.3).collect();
        let free = |is_idle| move |worker| Offer { worker, is_idle, holder: None };
        let freed = freed.into_iter().filter(|it| registry.takes_work(state, it)).map(free(false));
        let offers = registry.idle(state).map(free(true)).chain(freed);
        let mut pool =
            Self { offers: offers.chain(spare.iter().map(|it| it.3)).collect(), claimed };
        running.into_iter().for_each(|(job, led)| pool.claim_vacancies(job, led));
        pool
    }

    /// The unclaimed workers that `job` could have: all of them, or else those that are idle.
    pub fn open_to(&self, job: &Job, all: bool) -> Vec<Offer<'a>> {
        let is_open = |it: &&Offer| it.holder.is_none_or(|(holder, _)| yields_to(holder, job));
        self.offers.iter().filter(is_open).filter(|it| all || it.is_idle).copied().collect()
    }

    /// Claims the workers for a queued job, and then its spares. One that names no number of `workers`
    /// gets its `share` if so many can be had, or more if its state needs them.
    pub fn claim_start(
        &mut self,
        job: &Job,
        (workers, spares): (Option<usize>, usize),
        share: usize,
    ) -> Option<Vec<Offer<'a>>> {
        let most = self.open_to(job, true).len().saturating_sub(spares);
        let choose = |all| {
            let open = self.open_to(job, all);
            let room = open.len().checked_sub(spares)?;
            // Less than twice as many are not worth another job's patch.
            let share = share.min(most).min(if 2 * room >= share { room } else { most }).max(1);
            let sizes = Vec::from_iter(workers.map_or(share..=room, |n| n..=n.min(room)));
            let size = *sizes.get(sizes.partition_point(|&n| arrange(job, &open, n).is_none()))?;
            let mut chosen = arrange(job, &open, size)?;
            // The last idle workers are the least likely to share a machine with the ranks.
            chosen.drain(if all { size + spares..open.len() } else { size..room });
            Some(chosen)
        };
        choose(false).or_else(|| choose(true)).inspect(|chosen| self.claim(chosen))
    }

    /// Claims what a running job lacks of the number that it asks for, or cannot go on without.
    fn claim_vacancies(&mut self, job: &Job, led: &JobCoordinator) {
        let is_stalled = led.needs().lacks_workers;
        let lost = BTreeSet::from_iter(led.ranks.absent().keys().copied().filter(|_| is_stalled));
        let kept = job.allocation.staying().filter(|it| !lost.contains(&it.0));
        let kept = Vec::from_iter(kept.map(|it| it.1));
        let vacancies = job.allocation.strength.saturating_sub(kept.len());
        if is_stalled || (vacancies > 0 && job.spec.workers.is_some()) {
            let open = self.open_to(job, true).into_iter().map(|it| it.worker);
            let open = open.filter(|it| !job.unlike.contains_key(&it.name.machine)).collect();
            let share = largest_share(job, &led.ranks, &lost);
            self.claim(&fill_vacancies(job, &kept, open, vacancies, share).unwrap_or_default());
        }
    }

    fn claim(&mut self, chosen: &[impl Borrow<WorkerInfo>]) {
        let names = BTreeSet::from_iter(chosen.iter().map(|it| &it.borrow().name));
        self.claimed.extend(self.offers.extract_if(.., |it| names.contains(&it.worker.name)));
    }
}

/// A job that named no number of workers shrinks for any other of its own priority or a higher one.
pub fn yields_to(job: &Job, other: &Job) -> bool {
    job.spec.workers.is_none() && job.id != other.id && job.spec.priority <= other.spec.priority
}

/// Those of its `ranks` that a job could do without, each with the number that it would sooner keep.
/// They have `reported` so many bytes.
fn spare_ranks<'a>(job: &Job, reported: u64, mut ranks: Vec<Rank<'a>>) -> Vec<(usize, Rank<'a>)> {
    let is_empty = |id| job.placement.contains(id) && job.placement.partitions(id).is_empty();
    ranks.sort_by_key(|&(id, worker)| (Reverse(worker.memory_bytes), is_empty(id)));
    let mut state = Footprint::of(&job.history.head_structure);
    // Lists grow, and their partitions differ in size.
    state.bytes = state.bytes.max(reported.saturating_mul(1 + u64::from(job.has_lists())));
    let are_too_few =
        |&count: &usize| !state.fits(ranks[..count].iter().map(|it| it.1.memory_bytes));
    let needed = 1 + Vec::from_iter(1..ranks.len()).partition_point(are_too_few);
    ranks.into_iter().enumerate().skip(needed.max(job.spec.workers.unwrap_or(0) as usize)).collect()
}

type Rank<'a> = (RankId, &'a WorkerInfo);
