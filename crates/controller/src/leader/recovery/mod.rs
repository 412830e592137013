//! Decides when an attempt is beyond saving, and rolls the job back (`journal/recovery.md`).
//!
//! - `fault_set` gathers what has gone wrong in the attempt, and says which ranks are lost.
//! - `watchdog` finds hangs, `overruns` finds stuck tasks, and `slow_eviction` gives up on a machine
//!   that is slow to leave. None of these can be certain. So they only ever cause a rollback, and
//!   only when it can be carried out (`journal/suspicion.md`).
//! - `plan` chooses the workers of the next attempt.

mod fault_set;
mod overruns;
mod plan;
mod slow_eviction;
mod watchdog;

use std::collections::BTreeMap;

use stencil_protocol::RankId;
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::{ProbeReply, ToWorker, WorkerInfo};

pub(super) use self::fault_set::FaultSet;
pub(super) use self::overruns::Overruns;
pub(super) use self::slow_eviction::SlowEviction;
pub(super) use self::watchdog::Watchdog;
use super::health::MachineActions;
use super::job::notices::Topic;
use super::tolerances::Tolerances;
use super::{JobCoordinator, Scene, list};
use crate::state::{AttemptOp, JobOp};

/// How long a node is given to replace a worker that ended. The new one has the data at hand.
const RESTART_MS: u64 = 700;
/// How often a recovery that lacks machines or workers looks again.
const RETRY_MS: u64 = 100;

impl JobCoordinator {
    /// Looks for faults in a running job, and rolls it back once they have all shown themselves.
    pub fn review_recovery(&mut self, scene: &mut Scene) {
        self.probe_if_stalled(scene);
        if let Some(reason) = self.view.slow_eviction.review(scene, &self.view.assignments) {
            self.view.fault_set.raise(reason);
        }
        self.recover(scene);
        // The first text stands until the job gets further, so that a driver hears it once.
        let setbacks = scene.job.setbacks();
        if setbacks.is_none() || self.notices.get(Topic::Setbacks).is_none() {
            self.notices.set(Topic::Setbacks, setbacks.as_deref());
        }
    }

    /// Has the rank's worker restarted if the reply shows that one of its tasks is stuck.
    pub fn on_probe_reply(&mut self, scene: &mut Scene, rank: RankId, reply: ProbeReply) {
        self.overruns.on_probe_reply(rank, &reply, scene.now_ms);
        self.view.watchdog.on_reply(rank, reply);
        let tolerances = Tolerances::new(scene.timeouts);
        if let Some(reason) = self.overruns.judge(rank, tolerances, || scene.can_roll_back())
            && let Some(worker) = scene.job.allocation.get(rank).map(|rank| &rank.info)
            && let Some(conn) = scene.registry.node_conn(&worker.name.machine)
        {
            let incarnation = worker.incarnation;
            self.view.fault_set.restarted.insert(rank);
            scene.out.tell_node(conn, ToNode::KillWorker { incarnation, reason });
        }
    }

    /// Whether every rank is present and has joined, and nothing calls for a rollback.
    pub fn is_sound(&self) -> bool {
        let ranks = &self.view.assignments;
        ranks.absent.is_empty() && ranks.held_back.is_empty() && !self.view.fault_set.is_raised()
    }

    /// Whether the job cannot be expected to get any further as things are.
    pub fn is_stalled(&self) -> bool {
        let stands = |topic| self.notices.get(topic).is_some();
        self.view.attempt.is_some() && (stands(Topic::Workers) || stands(Topic::Setbacks))
    }

    fn probe_if_stalled(&mut self, scene: &mut Scene) {
        let (now_ms, round_ms) = (scene.now_ms, Tolerances::new(scene.timeouts).probe_every_ms);
        // While the leader knows of a reason for delay, there is nothing to find out.
        let awaited = [self.view.watermark.lowest(), self.awaited_fetch()];
        let awaited = if self.is_sound() { awaited } else { [None; 2] };
        let (watchdog, ranks) = (&mut self.view.watchdog, &self.view.assignments.all);
        if watchdog.note_awaited(awaited, now_ms + round_ms) {
            return self.overruns.on_progress();
        } else if !watchdog.end_round(ranks.len(), now_ms, round_ms) {
            return;
        }
        let hang = watchdog.hang(scene.job, round_ms).filter(|_| scene.can_roll_back());
        if let Some((iteration, reason)) = hang {
            scene.out.propose_for_attempt(scene.job, AttemptOp::Hung(iteration, reason));
            return self.view.fault_set.raise(format!("the job hung in iteration {iteration}"));
        }
        for rank in Vec::from_iter(ranks.keys().copied()) {
            self.tell_rank(scene, rank, ToWorker::Probe(scene.job.assignment(rank)));
        }
    }

    /// Nothing is decided until the rollback is proposed: a rank that returns by then is kept.
    fn recover(&mut self, scene: &mut Scene) {
        let (now, faults) = (scene.now_ms, &mut self.view.fault_set);
        if now < faults.next_try_ms || !scene.out.is_applied(self.rearranging) {
            return;
        }
        let lost = faults.lost_ranks(scene, &self.view.assignments);
        let Some(waited) = faults.wait_so_far_ms(!lost.is_empty(), now) else {
            self.notices.set(Topic::Workers, None);
            return self.admit_held_back(scene);
        };
        // One rollback should cover all the effects of one fault, so they are gathered for a while.
        let mut gather =
            scene.timeouts.recovery_batch_ms() << self.futile_attempts.saturating_sub(2).min(5);
        // All the links of one fault are needed to tell which machine to do without.
        if lost.is_empty() && faults.has_broken_links() {
            gather = gather.max(Tolerances::new(scene.timeouts).link_batch_ms);
        }
        let may_wait = waited < gather + scene.timeouts.failure_ms();
        if waited < gather || (may_wait && self.is_unfolding(scene, &lost, waited)) {
            return;
        }
        if self.has_checkpoint(scene) {
            self.roll_back(scene, &lost);
        }
    }

    /// Whether waiting a little may show more losses, or bring better replacements.
    fn is_unfolding(&self, scene: &Scene, lost: &BTreeMap<RankId, String>, waited: u64) -> bool {
        let (registry, now) = (&*scene.registry, scene.now_ms);
        let in_doubt = |(id, worker): (RankId, &WorkerInfo)| {
            let quiet = registry.quiet_ms(&worker.name.machine, now) >= scene.timeouts.overdue_ms();
            if !lost.contains_key(&id) {
                return quiet || self.view.assignments.absent.contains_key(&id);
            }
            registry.node_conn(&worker.name.machine).is_some()
                && registry.usable(&worker.name).is_none()
                && waited < RESTART_MS
                && !quiet
        };
        scene.job.allocation.staying().any(in_doubt)
    }

    /// Whether every pack can be read. If not, says which machines the job waits for.
    fn has_checkpoint(&mut self, scene: &mut Scene) -> bool {
        let (job, mut needed) = (scene.job, scene.inventory.needed(&scene.job.manifest));
        self.view.fault_set.next_try_ms = scene.now_ms + RETRY_MS;
        let readable = needed.is_empty();
        if !self.has_heard_all(scene) {
            needed.clear();
        }
        let text = format!("the job waits for a copy of its checkpoint, from {}", list(&needed));
        self.notices.set(Topic::Machines, (!needed.is_empty()).then_some(&text));
        let is_known = readable || !needed.is_empty();
        if is_known && needed != job.waiting && scene.out.is_applied(self.view.fault_set.waiting) {
            self.view.fault_set.waiting = scene.out.propose_for_job(job, JobOp::Wait(needed));
        }
        readable
    }

    /// Lets the ranks join that were waiting for a copy of the checkpoint, once there is one.
    fn admit_held_back(&mut self, scene: &mut Scene) {
        if self.view.assignments.held_back.is_empty() && scene.job.waiting.is_empty() {
            return self.notices.set(Topic::Machines, None);
        }
        if self.has_checkpoint(scene) {
            for rank in std::mem::take(&mut self.view.assignments.held_back) {
                let view = self.view.assignments.all.get(&rank);
                if view.is_some_and(|view| view.conn.is_some() && view.granted.is_none()) {
                    self.catch_up(scene, rank);
                }
            }
        }
    }

    fn roll_back(&mut self, scene: &mut Scene, lost: &BTreeMap<RankId, String>) {
        let (job, state, faults) = (scene.job, scene.state, &self.view.fault_set);
        let incident = faults.incident(job, lost, scene.now_ms);
        let actions = scene.health.judge(&incident, scene.registry.quarantine_room(state), state);
        // No machine is quarantined if the job cannot do without it.
        let planned = [actions, MachineActions::default()].into_iter().find_map(|actions| {
            let (reason, bytes) = (faults.explain(lost), self.view.assignments.state_bytes);
            Some((plan::plan_rollback(scene, lost, &actions.unfit, reason, bytes)?, actions))
        });
        let Some((rollback, actions)) = planned else {
            return self.wait_for_workers(scene);
        };
        scene.health.record(incident, actions, state, scene.out);
        self.rearranging = scene.out.propose_for_attempt(job, AttemptOp::Rollback(rollback.into()));
    }

    /// Tells the driver that the job lacks workers, or fails the job if no machine suits its kernels.
    fn wait_for_workers(&mut self, scene: &mut Scene) {
        let (job, unlike, has_heard_all) =
            (scene.job, &scene.job.unlike, self.has_heard_all(scene));
        // A new leader has not heard of a machine that is down, but that one may return.
        let held = job.allocation.iter().map(|(_, rank)| &rank.info.name.machine);
        if let Some(failure) = unlike.values().next().filter(|_| has_heard_all)
            && scene.registry.nodes.keys().chain(held).all(|it| unlike.contains_key(it))
        {
            return self.rearranging = scene.out.propose_for_job(job, JobOp::Fail(failure.clone()));
        }
        let mut text =
            "the job waits for workers, since too few are left to hold it; add a machine"
                .to_owned();
        if !unlike.is_empty() {
            text += &format!(" that is like the driver's, unlike {}", list(unlike.keys()));
        }
        self.notices.set(Topic::Workers, has_heard_all.then_some(&text));
    }
}
