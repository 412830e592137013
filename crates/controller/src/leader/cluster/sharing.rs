//! Decides whose workers a waiting job gets (`journal/sharing.md`).
//!
//! A [`Pool`] lists the workers that could be had, the cheapest first. Waiting jobs claim from it in
//! turn. It is made afresh at each review, so a new leader needs to know nothing of the last one's.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use stencil_placement::Footprint;
use stencil_protocol::RankId;
use stencil_protocol::worker::WorkerInfo;

use super::memory_admission::arrange;
use crate::State;
use crate::leader::{JobCoordinator, Jobs, Registry};
use crate::state::Job;

/// What it takes to get a worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cost {
    Nothing,
    /// It is being freed already.
    Waiting,
    /// A patch must move its partitions to its job's other ranks.
    Shrinking,
    /// Its job must save, and return to the queue.
    Preemption,
}

#[derive(Clone, Copy)]
pub struct Offer<'a> {
    pub worker: &'a WorkerInfo,
    pub cost: Cost,
    /// The job that would have to give it up, and its rank there.
    pub holder: Option<(&'a Job, RankId)>,
    /// How many ranks that job would sooner keep.
    place: usize,
    can_save: bool,
}

impl Borrow<WorkerInfo> for Offer<'_> {
    fn borrow(&self) -> &WorkerInfo {
        self.worker
    }
}

impl Offer<'_> {
    /// A job shrinks for any of its own priority or higher, and is preempted only for a higher one.
    fn is_open_to(&self, job: &Job, cost_max: Cost) -> bool {
        let yields = |(holder, _): (&Job, _)| match self.cost {
            Cost::Preemption => self.can_save && holder.spec.priority < job.spec.priority,
            _ => holder.id != job.id && holder.spec.priority <= job.spec.priority,
        };
        self.cost <= cost_max && self.holder.is_none_or(yields)
    }
}

pub struct Pool<'a> {
    offers: Vec<Offer<'a>>,
    /// What jobs have claimed, and the ranks that a job has beyond the number that it asks for.
    pub claimed: Vec<Offer<'a>>,
}

impl<'a> Pool<'a> {
    pub fn new(state: &'a State, registry: &'a Registry, jobs: &Jobs) -> Self {
        let free =
            |cost| move |worker| Offer { worker, cost, holder: None, place: 0, can_save: true };
        let mut offers = Vec::from_iter(registry.idle(state).map(free(Cost::Nothing)));
        offers.extend(registry.restarting().map(free(Cost::Waiting)));
        let mut claimed = Vec::new();
        for job in state.live.values().filter(|job| job.is_running()) {
            let Some(led) = jobs.get(job.id).filter(|it| it.ranks.is_sound()) else { continue };
            let (can_save, stops) = (can_save(state, jobs, job), job.allocation.stop.is_some());
            let going = job.allocation.iter().filter(|it| it.1.left.is_some() || stops && can_save);
            offers.extend(going.map(|it| &it.1.info).map(free(Cost::Waiting)));
            let staying = job.allocation.staying().filter(|_| !stops);
            let mut ranks = Vec::from_iter(staying.filter(|it| registry.takes_work(state, it.1)));
            let is_empty =
                |id| job.placement.contains(id) && job.placement.partitions(id).is_empty();
            ranks.sort_by_key(|&(id, worker)| (Reverse(worker.memory_bytes), is_empty(id)));
            let memories = Vec::from_iter(ranks.iter().map(|it| it.1.memory_bytes));
            let asked = job.spec.workers.unwrap_or(0) as usize;
            let needed = workers_needed(job, led.ranks.state_bytes(), &memories).max(asked);
            for (place, (id, worker)) in ranks.into_iter().enumerate() {
                let cost = if place < needed { Cost::Preemption } else { Cost::Shrinking };
                let offer = Offer { worker, cost, holder: Some((job, id)), place, can_save };
                let is_surplus = cost == Cost::Shrinking && job.spec.workers.is_some();
                claimed.extend(is_surplus.then_some(offer));
                offers.push(if is_surplus { free(Cost::Waiting)(worker) } else { offer });
            }
        }
        offers.retain(|it| registry.takes_work(state, it.worker));
        // The largest job shrinks first, and the youngest is preempted first.
        offers.sort_by_key(|it| {
            let job = it.holder.map(|(job, _)| job);
            let youth = job.filter(|_| it.cost == Cost::Preemption).map(|job| Reverse(job.id));
            (it.cost, job.map(|job| job.spec.priority), youth, Reverse(it.place))
        });
        Self { offers, claimed }
    }

    /// The unclaimed workers that `job` could have, at no more than this cost.
    pub fn open_to(&self, job: &Job, cost_max: Cost) -> Vec<Offer<'a>> {
        self.offers.iter().filter(|it| it.is_open_to(job, cost_max)).copied().collect()
    }

    /// How many workers a queued `job` that named no number should start on. That is an equal share
    /// with the others of its priority that named none, of which so many are `waiting`, itself included.
    pub fn fair_share(&self, job: &Job, waiting: usize) -> usize {
        let less_spares =
            |cost| self.open_to(job, cost).len().saturating_sub(job.spec.spares as usize);
        let (idle, most) = (less_spares(Cost::Nothing), less_spares(Cost::Shrinking));
        let kept = self.offers.iter().filter(|it| it.cost == Cost::Preemption);
        let kept =
            Vec::from_iter(kept.filter(|it| it.holder.is_some_and(|it| are_peers(it.0, job))));
        let running = kept.iter().filter(|it| it.place == 0).count();
        let share = ((most + kept.len()) / (waiting + running)).min(most);
        // Less than twice as many are not worth another job's patch.
        share.min(if 2 * idle >= share { idle } else { share }).max(1)
    }

    /// Claims the fewest of these `sizes` that can hold `job`, and then its spares, at the least cost.
    pub fn claim_start(
        &mut self,
        job: &Job,
        sizes: RangeInclusive<usize>,
        spares: usize,
    ) -> Option<Vec<Offer<'a>>> {
        let choose = |cost_max| {
            let open = self.open_to(job, cost_max);
            let room = open.len().checked_sub(spares)?;
            let sizes = Vec::from_iter(sizes.clone().take_while(|&size| size <= room));
            let size = *sizes.get(sizes.partition_point(|&n| arrange(job, &open, n).is_none()))?;
            let mut chosen = arrange(job, &open, size)?;
            // The last idle workers are the least likely to share a machine with the ranks.
            chosen.drain(if cost_max == Cost::Nothing {
                size..room
            } else {
                size + spares..open.len()
            });
            Some(chosen)
        };
        let costs = [Cost::Nothing, Cost::Waiting, Cost::Shrinking, Cost::Preemption];
        costs.into_iter().find_map(choose).inspect(|chosen| self.claim(chosen))
    }

    pub fn claim(&mut self, chosen: &[Offer<'a>]) {
        let names = BTreeSet::from_iter(chosen.iter().map(|it| &it.worker.name));
        self.claimed.extend(self.offers.extract_if(.., |it| names.contains(&it.worker.name)));
    }
}

/// Whether a running job could save its work if it stopped now.
pub fn can_save(state: &State, jobs: &Jobs, job: &Job) -> bool {
    let is_able = |led: &JobCoordinator| led.checkpoints.can_save(state, job) && !led.is_stalled();
    job.waiting.is_empty() && jobs.get(job.id).is_some_and(is_able)
}

/// Whether two jobs share their workers equally.
pub fn are_peers(a: &Job, b: &Job) -> bool {
    a.spec.workers.or(b.spec.workers).is_none() && a.spec.priority == b.spec.priority
}

/// How many workers with these `memories`, the first of them, hold a job's state with room to spare.
/// Its ranks have `reported` so many bytes.
pub fn workers_needed(job: &Job, reported: u64, memories: &[u64]) -> usize {
    let mut state = Footprint::of(&job.history.head_structure);
    // Lists grow, and their partitions differ in size.
    state.bytes = state.bytes.max(reported.saturating_mul(1 + u64::from(job.has_lists())));
    let are_too_few = |&count: &usize| !state.fits(memories[..count].iter().copied());
    1 + Vec::from_iter(1..memories.len()).partition_point(are_too_few)
}
