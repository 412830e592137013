//! The periodic review, which evicts machines that stutter and ends quarantines.

use stencil_protocol::MachineName;
use stencil_protocol::worker::{ToWorker, WorkerInfo};

use super::comparison::test_both_ways;
use super::incidents::was_replay_cut;
use super::machine::STUTTER_WINDOWS;
use super::{Health, Review};
use crate::State;
use crate::leader::Output;
use crate::leader::recovery::could_go_on;
use crate::state::{Exclusion, Job, Op, Quarantine, QuarantineEnd};

/// A machine stutters if it loses this share of its time, beyond what a typical machine loses.
pub(super) const STUTTER_SHARE_MIN: f64 = 0.25;
/// It is evicted only if that share also exceeds the cost of doing without it by this much.
pub(super) const STUTTER_MARGIN: f64 = 0.15;
/// A machine that loses less than this share is steady.
pub(super) const STEADY_SHARE_MAX: f64 = 0.1;
/// The most machines to which one quarantined machine's links are tested.
const TESTED_PEERS_MAX: usize = 8;

impl Health {
    /// Quarantines or readmits at most one machine, since each decision bears on the next.
    pub fn review(&mut self, review: Review, out: &mut Output) {
        let Review { state, registry, now, .. } = review;
        // A node that is held up by itself holds no job up. Its workers' answers show that.
        for (machine, record) in &mut self.machines {
            if !record.round_trips.is_awaited(self.tolerances.stutter_window_ms, now.ms)
                && record.take_ping(self.tolerances.gap_allowance_ms, now.ms)
                && let Some(worker) = registry.usable_on(machine)
            {
                record.round_trips.on_ping(now.ms);
                registry.tell_worker(out, worker, ToWorker::Ping);
            }
        }
        if !out.is_applied(self.proposal) || now.ms < self.next_review_ms {
            return;
        }
        self.next_review_ms = now.ms + self.tolerances.link_test_every_ms;
        self.review_round_trips(review, out);
        self.count_stutter_losses(review);
        // An operator can end a quarantine too.
        for (machine, record) in &mut self.machines {
            if !state.is_quarantined(machine) {
                (record.is_cut_off, record.is_exchanged) = (false, false);
                record.observe_health(false, now.ms);
            }
        }
        let op = self.readmission(review, out).or_else(|| self.eviction(review));
        let op = op.or_else(|| self.exchange(review));
        if let Some(op) = op.or_else(|| self.eviction_for_stalls(review, out)) {
            (self.proposal, self.next_review_ms) = (out.propose(op), now.ms);
        }
    }

    /// Quarantines the worst stuttering machine whose jobs would be faster without it. Its
    /// partitions then move off it with no rollback.
    fn eviction(&mut self, review: Review) -> Option<Op> {
        let Review { state, now, .. } = review;
        let is_worth_evicting = |&(machine, lost): &(&MachineName, f64)| {
            let hosted = state.live.values().filter(|job| job.allocation.has_ranks_on(machine));
            let costs = hosted.map(|job| cost_of_losing(machine, job, review));
            let is_repaid = |cost| lost >= cost + STUTTER_MARGIN;
            lost >= STUTTER_SHARE_MIN
                && !state.excluded.contains_key(machine)
                && costs.reduce(f64::max).is_some_and(is_repaid)
        };
        let losses = self.excess_losses(STUTTER_WINDOWS, review);
        let worst = losses.into_iter().rfind(is_worth_evicting);
        let (machine, lost) = worst.filter(|_| has_room_for_a_stutter(review))?;
        let reason = match self.machines[machine].distant_ms {
            Some(ms) => format!("it keeps stalling its jobs, with round trips of {ms} ms or more"),
            None => format!("it keeps stalling, for {:.0}% of the time", lost * 100.0),
        };
        let healthy_ms = self.begin_probation(machine, now.ms);
        let until = QuarantineEnd::Probation { healthy_ms, peers: Vec::new() };
        Some(Op::Quarantine(machine.clone(), Quarantine { reason, until }))
    }

    /// Tests the machines that are on probation, and finds a quarantine that should end.
    fn readmission(&mut self, review: Review, out: &mut Output) -> Option<Op> {
        let Review { state, registry, needs, would_admit, now } = review;
        if state.excluded.is_empty() || now.ms <= self.tolerances.reconnection_ms {
            return None;
        }
        // A queued job counts at once only if none is running, since it may just be waiting its turn.
        let any_runs = state.live.values().any(|job| job.is_running());
        let would_help =
            |job: &Job| could_go_on(state, job, needs(job.id).state_bytes, registry, &[]);
        let is_short = |job: &Job| {
            needs(job.id).lacks_workers
                && if job.is_running() { would_help(job) } else { !any_runs }
        };
        let is_needed =
            registry.all_usable().all(|it| state.excluded.contains_key(&it.name.machine))
                || state.live.values().any(is_short);
        // If a link failed again during a replay, two stalls would add up with no commit between.
        // A job with a vacancy would take the machine before a queued one could.
        let is_wanted =
            state.live.values().any(|job| needs(job.id).lacks_workers && would_help(job));
        let has_vacancy = |job: &Job| job.allocation.staying().count() < job.allocation.strength;
        let at_risk = || state.live.values().filter(|job| has_vacancy(job) || !is_wanted);
        // A replay on a machine that stutters, and that it cannot leave, needs another at once.
        let mut stuttering = self.excess_losses(STUTTER_WINDOWS, review);
        stuttering.retain(|(_, lost)| *lost >= STUTTER_SHARE_MIN);
        // So it does if leaving would put over a third of the machines out, and leave it too few.
        let is_full = registry.quarantine_room(state) == 0;
        let is_trapped = |job: &Job| {
            let mut own = stuttering.iter().filter(|it| job.allocation.has_ranks_on(it.0));
            own.any(|&(it, lost)| {
                (is_full && !state.excluded.contains_key(it))
                    || lost < cost_of_losing(it, job, review) + STUTTER_MARGIN
            })
        };
        let is_making_up = |job: &Job| job.is_making_up_lost_work() && !is_trapped(job);
        let is_too_soon = at_risk().any(&is_making_up);
        // No time of health shows that it would not. So time ends the wait only for a job that has
        // caught up, whose next iteration may never end, and only if no link has cut a replay short.
        let has_goal = |job: &Job| {
            job.run.committed_mark.statement < job.committed.statement
                || job.committed.iteration < job.history.head.iteration
        };
        let is_endless = at_risk().any(|job| {
            (is_making_up(job) && has_goal(job)) || (job.is_replaying() && was_replay_cut(job))
        });
        // An end that is too far off was set by a clock that was ahead of this one.
        let to_come = now.wall_ms + 1..now.wall_ms + 2 * self.tolerances.quarantine_ms;
        let mut unsteady = self.excess_losses(1, review);
        unsteady.retain(|(_, lost)| *lost >= STEADY_SHARE_MAX);
        let mut proven = Vec::new();
        for (machine, exclusion) in &state.excluded {
            let Exclusion::Quarantined(quarantine) = exclusion else { continue };
            let is_steady = self.record_of(machine).distant_ms.is_none()
                && unsteady.iter().all(|(other, _)| *other != machine);
            let (ended, so_far_ms) = match &quarantine.until {
                QuarantineEnd::Time { wall_ms } => {
                    let is_healthy = is_steady && registry.usable_on(machine).is_some();
                    let so_far_ms = self.record_of(machine).observe_health(is_healthy, now.ms);
                    (
                        (!to_come.contains(wall_ms)).then_some("its quarantine has run out"),
                        so_far_ms,
                    )
                }
                QuarantineEnd::Probation { healthy_ms, peers } => {
                    let is_healthy = self.test_links(machine, peers, review, out) && is_steady;
                    let so_far_ms = self.record_of(machine).observe_probation(is_healthy, now.ms);
                    let must_wait = !peers.is_empty()
                        && (is_endless
                            || (is_too_soon && so_far_ms < self.tolerances.probation_in_replay_ms));
                    let ended = (so_far_ms >= *healthy_ms).then_some("it is healthy again");
                    if must_wait { (None, 0) } else { (ended, so_far_ms) }
                }
            };
            let is_needed = is_needed && !self.has_stand_in(machine, review);
            if let Some(reason) =
                ended.or(is_needed.then_some("a job has too few workers without it"))
            {
                return Some(self.readmit(machine, reason, now.ms));
            }
            if so_far_ms >= self.tolerances.probation_second_ms {
                proven.push(machine);
            }
        }
        let machine = proven.first()?;
        (would_admit(&proven) && !would_admit(&[]))
            .then(|| self.readmit(machine, "it is healthy, and a queued job needs it", now.ms))
    }

    /// Ends a quarantine, and forgets the broken links that have been seen to work again.
    fn readmit(&mut self, machine: &MachineName, reason: &str, now_ms: u64) -> Op {
        self.record_of(machine).is_cut_off = false;
        let mut incidents = std::mem::take(&mut self.incidents);
        incidents
            .iter_mut()
            .for_each(|it| it.links.retain(|(a, b)| !self.link_works(a, b, now_ms)));
        self.incidents = incidents;
        Op::Readmit { machine: machine.clone(), reason: reason.into() }
    }

    /// Starts a test of each link between a machine and those of `peers` that may have work. Returns
    /// whether the machine is there, and the latest tests all got through.
    fn test_links(
        &self,
        machine: &MachineName,
        peers: &[MachineName],
        review: Review,
        out: &mut Output,
    ) -> bool {
        let Review { state, registry, now, .. } = review;
        let Some(own) = registry.usable_on(machine) else { return false };
        let peers = peers.iter().filter(|peer| !state.excluded.contains_key(peer));
        let mut all_work = true;
        for other in peers.filter_map(|peer| registry.usable_on(peer)).take(TESTED_PEERS_MAX) {
            test_both_ways(own, other, registry, out);
            all_work &= self.link_works(machine, &other.name.machine, now.ms);
        }
        all_work
    }

    /// The share of time that each machine with workers has lost in all of the latest few `windows`,
    /// in rising order. What a typical machine loses is held against none.
    fn excess_losses<'a>(&self, windows: u64, review: Review<'a>) -> Vec<(&'a MachineName, f64)> {
        let Review { registry, now, .. } = review;
        let lost = |name| self.machines[name].lost_share(windows, now.ms, &self.tolerances);
        let mut shares: Vec<_> = registry.worker_machines().map(|it| (it, lost(it))).collect();
        shares.sort_by(|a, b| a.1.total_cmp(&b.1));
        let median = shares.get(shares.len().saturating_sub(1) / 2).map_or(0.0, |median| median.1);
        shares.iter_mut().for_each(|(_, share)| *share -= median);
        shares
    }
}

/// Each machine that is kept out only by its link to one other, with that other.
pub(super) fn kept_out_by_one(state: &State) -> impl Iterator<Item = (&MachineName, &MachineName)> {
    state.excluded.iter().filter_map(|(machine, exclusion)| {
        let Exclusion::Quarantined(Quarantine { until, .. }) = exclusion else { return None };
        let QuarantineEnd::Probation { peers, .. } = until else { return None };
        let mut working = peers.iter().filter(|it| !state.excluded.contains_key(it));
        Some((machine, working.next()?)).filter(|_| working.next().is_none())
    })
}

/// Whether one more machine may be quarantined for a stutter. Those that are out for their links take
/// no place from it, since they may never be able to return.
fn has_room_for_a_stutter(Review { state, registry, .. }: Review) -> bool {
    let is_out_for_links = |name: &MachineName| match state.excluded.get(name) {
        Some(Exclusion::Quarantined(it)) => {
            matches!(&it.until, QuarantineEnd::Probation { peers, .. } if !peers.is_empty())
        }
        _ => false,
    };
    registry.room_beside(|name| state.is_quarantined(name) && !is_out_for_links(name)) > 0
}

/// The share of its speed that a job would lose with a machine's cores, after replacements. It is
/// all of it if the job would not fit in the memory that is left.
pub(super) fn cost_of_losing(machine: &MachineName, job: &Job, review: Review) -> f64 {
    cost_of_replacing(machine, None, job, review)
}

/// The same, if a machine that is quarantined would be `returning`.
pub(super) fn cost_of_replacing(
    machine: &MachineName,
    returning: Option<&MachineName>,
    job: &Job,
    review: Review,
) -> f64 {
    let Review { state, registry, needs, .. } = review;
    let stays = |worker: &&WorkerInfo| {
        worker.name.machine != *machine && !state.excluded.contains_key(&worker.name.machine)
    };
    let present = || job.allocation.staying().map(|(_, worker)| worker);
    let after = present().chain(registry.replacements(job, state)).filter(stays);
    let returning = returning.into_iter().flat_map(|name| {
        let own = registry.all_usable().filter(move |it| it.name.machine == *name);
        own.filter(|it| state.holder(&it.name).is_none())
    });
    let after: Vec<_> = after.chain(returning).take(present().count()).collect();
    let cores = |worker: &WorkerInfo| f64::from(worker.cores);
    let kept = after.iter().copied().map(cores).sum::<f64>() / present().map(cores).sum::<f64>();
    let memory: f64 = after.iter().map(|worker| worker.memory_bytes as f64).sum();
    let fits = memory >= needs(job.id).state_bytes as f64 && job.would_fit(after.into_iter());
    if fits { (1.0 - kept).max(0.0) } else { 1.0 }
}
