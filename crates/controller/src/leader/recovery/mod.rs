//! Decides when an attempt is beyond saving, and rolls the job back (`journal/recovery.md`).
//!
//! - `watchdog` finds hangs, `overruns` finds stuck tasks, and `slow_eviction` gives up on a machine
//!   that is slow to leave. None of these can be certain. So they only ever cause a rollback, and
//!   only when it can be carried out (`journal/suspicion.md`).
//! - `rescue` puts a rollback off, if the checkpoint that is being written can be finished first.
//! - `plan` chooses the workers of the next attempt.

mod overruns;
mod plan;
mod rescue;
mod slow_eviction;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Failure;
use stencil_protocol::node::{ToNode, WorkerEnd};
use stencil_protocol::words::list;
use stencil_protocol::worker::{KernelHistory, ProbeReply, ToWorker, WorkerFault, WorkerInfo};
use stencil_protocol::{MachineName, Position, RankId, WorkerName};

use self::overruns::Overruns;
pub(super) use self::plan::{could_go_on, plan_rollback, wait_for_workers};
use self::rescue::Rescue;
pub(super) use self::slow_eviction::SlowEviction;
use self::watchdog::Watchdog;
use super::health::Incident;
use super::job::{Notices, Ranks, Topic};
use super::tolerances::Tolerances;
use super::{Proposal, Turn};
use crate::state::{AttemptOp, Job, JobOp, TaskTimes};

/// How long a node is given to replace a worker that ended. The new one has the data at hand.
const RESTART_MS: u64 = 700;
/// How often a recovery that lacks machines or workers looks again.
const RETRY_MS: u64 = 100;
/// How the reason for a rollback for a broken link begins, unless ranks were lost too.
pub(super) const THE_LINK_FROM: &str = "the link from";

/// What has gone wrong in a job's attempt. Only the first two fields outlast it.
#[derive(Default)]
pub(super) struct Recovery {
    overruns: Overruns,
    /// How many attempts in a row have committed nothing.
    futile_attempts: u32,
    watchdog: Watchdog,
    /// Whether a hang or a stuck task would be ended by a rollback, if the checkpoint were in reach.
    is_thwarted: bool,
    /// Since when a rollback has been called for.
    since_ms: Option<u64>,
    /// Set if the rollback that the latest poll called for might wait for the pending checkpoint.
    rescue: Option<Rescue>,
    /// When it last had no unsaved work committed, by the wall clock, as during a restore.
    idle_ms: u64,
    /// When to look again, after a look at the checkpoint's packs.
    next_try_ms: u64,
    /// The latest proposal to say which machines the job waits for, or to do without them.
    waiting: Proposal,
    /// The rank that complained of each broken link, and the rank to which it led.
    broken_links: BTreeSet<(RankId, RankId)>,
    /// Whether the job has hung. The broken links are then those that swallowed its messages.
    has_hung: bool,
    /// Ranks that could not read the checkpoint.
    unrestored: BTreeSet<RankId>,
    /// Ranks that the leader had restarted for a task that seemed stuck. That is not held against
    /// their machines.
    restarted: BTreeSet<RankId>,
    /// How workers ended, and whether a kernel is known to be the cause.
    ends: BTreeMap<WorkerName, (String, bool)>,
}

/// What an attempt needs.
pub(super) enum Need {
    Nothing,
    /// It is too early to say.
    Time,
    /// `lost` has the ranks that are not expected back, with what became of each.
    Rollback {
        lost: BTreeMap<RankId, String>,
    },
}

impl Recovery {
    /// `was_futile` says whether the attempt before committed nothing.
    pub fn on_new_attempt(&mut self, job: &Job, was_futile: bool) {
        self.overruns.recall(&job.task_times);
        let futile_attempts = if was_futile { self.futile_attempts + 1 } else { 0 };
        *self = Self {
            overruns: std::mem::take(&mut self.overruns),
            futile_attempts,
            ..Self::default()
        };
    }

    pub fn on_fault(
        &mut self,
        rank: RankId,
        fault: WorkerFault,
        ranks: &mut Ranks,
        turn: &mut Turn,
    ) {
        let Turn { job, ref mut out, .. } = *turn;
        let name = |id| job.allocation.get(id).map(|rank| &rank.info.name);
        let Some(worker) = name(rank) else { return };
        match fault {
            WorkerFault::Failed(Failure::UnlikeMachines { place, difference }) => {
                let machine = worker.machine.clone();
                ranks.raise(format!(
                    "{machine} is left out of the job, because it differs from the driver's \
                     machine in {difference}, on which the kernel `{}` depends",
                    place.kernel
                ));
                let failure = Failure::UnlikeMachines { place, difference };
                let avoid = JobOp::AvoidMachine { machine, failure };
                // The rollback is planned once this is in the state.
                ranks.await_change(out.propose_for_job(job, avoid));
            }
            WorkerFault::Failed(failure) => _ = out.propose_for_job(job, JobOp::Fail(failure)),
            WorkerFault::LinkBroken(peer) => {
                let Some(other) = name(peer) else { return };
                ranks.raise(format!("{THE_LINK_FROM} {worker} to {other} broke"));
                self.broken_links.insert((rank, peer));
            }
            WorkerFault::Unreadable(pack) => {
                ranks.raise(format!("{worker} could not read checkpoint {}", pack.checkpoint));
                self.unrestored.insert(rank);
            }
            WorkerFault::Inconsistent(what) => {
                ranks.raise(format!("{worker} stopped, since {what}"))
            }
            WorkerFault::NotSaved(..) => {} // It needs no rollback.
        }
    }

    pub fn on_worker_ended(&mut self, name: WorkerName, end: WorkerEnd, turn: &mut Turn) {
        let Turn { job, ref mut out, .. } = *turn;
        let places: Vec<_> =
            end.suspects.into_iter().filter(|s| s.0 == job.id).map(|s| s.1).collect();
        let (is_rank, worker) = (job.allocation.id_of(&name).is_some(), name.clone());
        if is_rank {
            self.ends.insert(name, (end.how.clone(), job.blame.has_crashed_at(&places)));
        }
        if end.lacked_memory && is_rank {
            let reason = format!("worker {worker} ended ({})", end.how);
            out.propose_for_attempt(job, AttemptOp::OutOfMemory { reason });
        }
        if !places.is_empty() {
            out.propose_for_job(job, JobOp::Crashed(places, end.how));
        }
    }

    /// A part of a fetch has come, so the job has not hung.
    pub fn on_fetched(&mut self) {
        self.watchdog = Watchdog::default();
    }

    pub fn on_histories(&mut self, kernels: &[KernelHistory]) {
        self.overruns.on_histories(kernels);
    }

    /// What a checkpoint is to log of the job's tasks.
    pub fn task_times(&self) -> TaskTimes {
        self.overruns.task_times()
    }

    /// Returns an order to restart the rank's worker, if the reply shows that one of its tasks is stuck.
    pub fn on_probe_reply(
        &mut self,
        rank: RankId,
        reply: ProbeReply,
        notices: &mut Notices,
        turn: &Turn,
    ) -> Option<(MachineName, ToNode)> {
        let Turn { job, now, .. } = *turn;
        self.overruns.on_probe_reply(rank, &reply, now.ms);
        self.watchdog.on_reply(rank, reply, job.allocation.iter().len());
        let tolerances = Tolerances::new(now.timeouts);
        if let Some(text) = self.overruns.take_notice(rank, tolerances) {
            notices.set(Topic::FirstLaunch, Some(&text));
        }
        let may_restart = || {
            self.is_thwarted = !turn.inventory.can_restore(&job.checkpoints.manifest);
            !self.is_thwarted
        };
        let reason = self.overruns.judge(rank, tolerances, may_restart)?;
        let WorkerInfo { name, incarnation, .. } = job.allocation.get(rank)?.info.clone();
        self.restarted.insert(rank);
        Some((name.machine, ToNode::KillWorker { incarnation, reason }))
    }

    /// Probes the ranks of a job that is not advancing. `fetch` is the position of a fetch that they owe.
    /// Returns orders to restart the workers that keep their connections, but answer no probe.
    pub fn probe_if_stalled(
        &mut self,
        ranks: &mut Ranks,
        fetch: Option<Position>,
        turn: &mut Turn,
    ) -> Vec<(MachineName, ToNode)> {
        let Turn { job, now, ref mut out, .. } = *turn;
        let round_ms = Tolerances::new(now.timeouts).probe_every_ms;
        // While the leader knows of a reason for delay, there is nothing to find out.
        let awaited = if ranks.is_sound() { [ranks.watermark(), fetch] } else { [None; 2] };
        if self.watchdog.note_awaited(awaited, now.ms + round_ms) {
            self.is_thwarted = false;
            self.overruns.on_progress();
            return Vec::new();
        } else if !self.watchdog.end_round(job.allocation.iter().len(), now.ms, round_ms) {
            return Vec::new();
        }
        let hang = self.watchdog.hang(job, round_ms);
        let is_mute = |(rank, _): &(RankId, _)| self.watchdog.is_mute(*rank, self.futile_attempts);
        let mut mute = Vec::from_iter(job.allocation.iter().filter(is_mute));
        if hang.is_some() || !mute.is_empty() {
            self.is_thwarted = !turn.inventory.can_restore(&job.checkpoints.manifest);
        }
        if let Some((iteration, reason)) = hang.filter(|_| !self.is_thwarted) {
            out.propose_for_attempt(job, AttemptOp::Hung(iteration, reason));
            ranks.raise(format!("the job hung in iteration {iteration}"));
            self.broken_links.extend(self.watchdog.wedged_links());
            self.has_hung = true;
            return Vec::new();
        }
        for (rank, _) in job.allocation.iter() {
            ranks.tell(rank, ToWorker::Probe(job.assignment(rank)), out);
        }
        mute.retain(|_| !self.is_thwarted);
        let kill = |WorkerInfo { name, incarnation, .. }| {
            let reason = "restarted, since it had stopped answering the leader".into();
            (name.machine, ToNode::KillWorker { incarnation, reason })
        };
        mute.into_iter().map(|(_, rank)| kill(rank.info.clone())).collect()
    }

    /// Whether the job should say which machines it needs, although its workers are left to run.
    pub fn is_thwarted(&self) -> bool {
        self.is_thwarted
    }

    /// Whether the latest probes found a rank busy. `None` if the job has advanced since.
    pub fn is_any_rank_busy(&self) -> Option<bool> {
        self.watchdog.is_any_busy()
    }

    /// Whether a probe has found a task running since the job last advanced.
    pub fn has_long_task(&self) -> bool {
        self.overruns.has_long_task()
    }

    /// Whether a rank is lost or has failed, so that only a rollback can help.
    pub fn needs_rollback(&self) -> bool {
        self.since_ms.is_some()
    }

    /// Nothing is decided until the rollback is proposed: a rank that returns by then is kept.
    pub fn poll(&mut self, ranks: &Ranks, turn: &Turn) -> Need {
        let Turn { job, now, .. } = *turn;
        if job.run.committed_mark.statement == job.history.base.statement {
            self.idle_ms = now.wall_ms;
        }
        if now.ms < self.next_try_ms || ranks.is_changing(turn.out) {
            return Need::Time;
        }
        let lost = self.lost_ranks(ranks, turn);
        if lost.is_empty() && ranks.fault().is_none() {
            (self.since_ms, self.rescue) = (None, None);
            return Need::Nothing;
        }
        let waited_ms = now.ms - *self.since_ms.get_or_insert(now.ms);
        // One rollback should cover all the effects of one fault, so they are gathered for a while.
        let mut gather_ms =
            now.timeouts.recovery_batch_ms() << self.futile_attempts.saturating_sub(2).min(5);
        // All the links of one fault are needed to tell which machine to do without.
        if lost.is_empty() && !self.broken_links.is_empty() {
            gather_ms = gather_ms.max(Tolerances::new(now.timeouts).link_batch_ms);
        }
        // Waiting a little longer may show that this rank is lost too, or bring its replacement.
        let is_in_doubt = |(id, worker): (RankId, &WorkerInfo)| {
            let is_quiet =
                turn.registry.quiet_ms(&worker.name.machine, now.ms) >= now.timeouts.overdue_ms();
            if !lost.contains_key(&id) {
                return is_quiet || ranks.absent().contains_key(&id);
            }
            turn.registry.node_conn(&worker.name.machine).is_some()
                && turn.registry.usable(&worker.name).is_none()
                && waited_ms < RESTART_MS
                && !is_quiet
        };
        let may_wait = waited_ms < gather_ms + now.timeouts.failure_ms();
        if waited_ms < gather_ms || (may_wait && job.allocation.staying().any(is_in_doubt)) {
            return Need::Time;
        }
        self.rescue = Rescue::of(job, ranks, lost.keys().copied(), waited_ms);
        Need::Rollback { lost }
    }

    /// Whether every pack can be read, and no newer checkpoint is worth waiting for. If a pack cannot,
    /// takes the job back to an earlier checkpoint, or says which machines it waits for.
    pub fn has_checkpoint(
        &mut self,
        is_checked: bool,
        notices: &mut Notices,
        turn: &mut Turn,
    ) -> bool {
        let Turn { job, now, .. } = *turn;
        self.next_try_ms = now.ms + RETRY_MS;
        if self.rescue.as_ref().is_some_and(|it| it.is_worthwhile(self.idle_ms, turn)) {
            return false;
        }
        let manifest = &job.checkpoints.manifest;
        let needed = turn.inventory.needed(manifest);
        let is_readable = needed.is_empty();
        let is_known = is_readable || now.has_heard_all();
        if is_known
            && !is_readable
            && job.can_fall_back(is_checked)
            && manifest.of_fallback().is_some_and(|it| turn.inventory.can_restore(&it))
        {
            if turn.out.is_applied(self.waiting) {
                self.waiting =
                    turn.out.propose_for_attempt(job, AttemptOp::FallBack { is_checked });
            }
            return false;
        }
        let mut text =
            format!("the job waits for a copy of its checkpoint, from {}", list(&needed));
        if let Some(why) = job.why_not_falling_back() {
            let name = &job.spec.name;
            text += &format!(
                ". That one is provisional, and {why}. If none of those machines can return, write \
                 the saved one with `stencil export {name} DIR`, cancel the job, and run its script \
                 with `--resume-from DIR`"
            );
        }
        notices.set(Topic::Machines, (is_known && !is_readable).then_some(&text));
        if is_known && needed != job.waiting && turn.out.is_applied(self.waiting) {
            self.waiting = turn.out.propose_for_job(job, JobOp::Wait(needed));
        }
        is_readable
    }

    /// The part that machines had in this rollback.
    pub fn incident(&self, job: &Job, lost: &BTreeMap<RankId, String>, at_ms: u64) -> Incident {
        let name = |id: &RankId| job.allocation.get(*id).map(|rank| &rank.info.name);
        let machine = |id: &RankId| Some(name(id)?.machine.clone());
        let has_crashed =
            |id: &RankId| self.ends.get(name(id)?).filter(|(_, by_kernel)| *by_kernel);
        let culprits =
            lost.keys().filter(|id| !self.restarted.contains(id)).chain(&self.unrestored);
        let culprits =
            culprits.filter(|id| has_crashed(id).is_none()).filter_map(machine).collect();
        let live = |id| machine(id).filter(|_| !lost.contains_key(id));
        let links = self.broken_links.iter().filter_map(|(a, b)| live(a).zip(live(b))).collect();
        let unrestored = self.unrestored.iter().filter_map(machine).collect();
        Incident { at_ms, culprits, unrestored, links, are_links_wedged: self.has_hung }
    }

    /// The absent ranks that are not expected back, with what became of each.
    fn lost_ranks(&self, ranks: &Ranks, turn: &Turn) -> BTreeMap<RankId, String> {
        let Turn { job, now, ref registry, .. } = *turn;
        let fates = ranks.absent().iter().filter_map(|(&id, absence)| {
            let worker = &job.allocation.get(id)?.info;
            let name = &worker.name;
            let fate = if registry.has_ended(worker) {
                let how = self.ends.get(name).map(|(how, _)| format!(" ({how})"));
                format!("worker {name} ended{}", how.unwrap_or_default())
            } else if registry.is_silent(&name.machine, now.ms) {
                format!("machine {} fell silent", name.machine)
            } else {
                let is_overdue = now.ms - absence.since_ms >= now.timeouts.failure_ms();
                let is_accused = absence.hung_up && self.broken_links.iter().any(|it| it.1 == id);
                (is_overdue || is_accused).then(|| format!("worker {name} was cut off"))?
            };
            Some((id, fate))
        });
        fates.collect()
    }
}
