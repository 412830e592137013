//! Decides when an attempt is beyond saving, and who runs the next (`journal/recovery.md`).

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{MachineName, RankId};

use super::health::{Incident, MachineActions};
use super::notices::Topic;
use super::tolerances::Tolerances;
use super::{JobCoordinator, Scene, list};
use crate::state::{AttemptOp, Job, JobOp, Rollback};

/// How long a node is given to replace a worker that ended. The new one has the data at hand.
const RESTART_MS: u64 = 700;
/// How often a recovery that lacks machines or workers looks again.
const RETRY_MS: u64 = 100;

impl JobCoordinator {
    /// Nothing is decided until the rollback is proposed: a rank that returns by then is kept.
    pub fn recover(&mut self, scene: &mut Scene) {
        let now = scene.now_ms;
        if now < self.view.fault_set.next_try_ms || !scene.out.is_applied(self.rearranging) {
            return;
        }
        let lost = self.lost_ranks(scene);
        if lost.is_empty() && self.view.fault_set.reason.is_none() {
            self.view.fault_set.since_ms = None;
            self.notices.set(Topic::Workers, None);
            return self.admit_held_back(scene);
        }
        let waited = now - *self.view.fault_set.since_ms.get_or_insert(now);
        let gather =
            scene.timeouts.recovery_batch_ms() << self.futile_attempts.saturating_sub(2).min(5);
        // All the links of one fault are needed to tell which machine to do without.
        let gather = match lost.is_empty() && !self.view.fault_set.broken.is_empty() {
            true => gather.max(Tolerances::new(scene.timeouts).link_batch_ms),
            false => gather,
        };
        if waited < gather
            || (waited < gather + scene.timeouts.failure_ms()
                && self.is_unfolding(scene, &lost, waited))
        {
            return;
        }
        if !(self.has_checkpoint(scene) && self.roll_back(scene, lost)) {
            self.view.fault_set.next_try_ms = now + RETRY_MS;
        }
    }

    /// The first text stands until the job gets further, so that a driver hears it once.
    pub fn mention_setbacks(&mut self, job: &Job) {
        let text = job.setbacks();
        if text.is_none() || self.notices.get(Topic::Setbacks).is_none() {
            self.notices.set(Topic::Setbacks, text.as_deref());
        }
    }

    /// Whether the job cannot be expected to get any further as things are.
    pub fn is_stalled(&self) -> bool {
        let stands = |topic| self.notices.get(topic).is_some();
        self.view.attempt.is_some() && (stands(Topic::Workers) || stands(Topic::Setbacks))
    }

    /// With what became of each.
    fn lost_ranks(&self, scene: &Scene) -> BTreeMap<RankId, String> {
        let (fault_set, now) = (&self.view.fault_set, scene.now_ms);
        let verdicts = self.view.assignments.absent.iter().filter_map(|(&id, absence)| {
            let worker = &scene.job.allocation.get(id)?.info;
            let name = &worker.name;
            let verdict = if let Some((how, _)) =
                fault_set.ends.get(name).filter(|_| scene.registry.has_ended(worker))
            {
                format!("worker {name} ended ({how})")
            } else if scene.registry.has_ended(worker) {
                format!("worker {name} ended")
            } else if scene.registry.is_silent(&name.machine, now) {
                format!("machine {} fell silent", name.machine)
            } else if now - absence.since_ms >= scene.timeouts.failure_ms()
                || (absence.hung_up && fault_set.accused.contains(&id))
            {
                format!("worker {name} was cut off")
            } else {
                return None;
            };
            Some((id, verdict))
        });
        verdicts.collect()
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

    fn admit_held_back(&mut self, scene: &mut Scene) {
        if self.view.assignments.held_back.is_empty() && scene.job.waiting.is_empty() {
            return self.notices.set(Topic::Machines, None);
        }
        self.view.fault_set.next_try_ms = scene.now_ms + RETRY_MS;
        if self.has_checkpoint(scene) {
            let ranks = std::mem::take(&mut self.view.assignments.held_back);
            let unjoined = |id: &RankId| {
                self.view
                    .assignments
                    .all
                    .get(id)
                    .is_some_and(|s| s.conn.is_some() && s.granted.is_none())
            };
            let ranks: Vec<_> = ranks.into_iter().filter(unjoined).collect();
            ranks.into_iter().for_each(|rank| self.catch_up(scene, rank));
        }
    }

    /// Returns false if there are too few workers.
    fn roll_back(&mut self, scene: &mut Scene, lost: BTreeMap<RankId, String>) -> bool {
        let incident = self.incident(scene, &lost);
        let room = scene.registry.quarantine_room(scene.state);
        let mut verdict = scene.health.judge(&incident, room, scene.state);
        let mut rollback = self.plan_rollback(scene, &lost, &verdict.unfit);
        if rollback.is_none() && !verdict.unfit.is_empty() {
            verdict = MachineActions::default();
            rollback = self.plan_rollback(scene, &lost, &verdict.unfit);
        }
        let Some(rollback) = rollback else {
            let unlike = &scene.job.unlike;
            // A new leader has not heard of a machine that is down, but that one may return.
            let held = scene.job.allocation.iter().map(|(_, rank)| &rank.info.name.machine);
            if let Some(failure) = unlike.values().next()
                && scene.registry.nodes.keys().chain(held).all(|it| unlike.contains_key(it))
                && self.has_heard_all(scene)
            {
                self.rearranging =
                    scene.out.propose_for_job(scene.job, JobOp::Fail(failure.clone()));
                return false;
            }
            let mut text =
                "the job waits for workers, since too few are left to hold it; add a machine"
                    .to_owned();
            if !unlike.is_empty() {
                text += &format!(" that is like the driver's, unlike {}", list(unlike.keys()));
            }
            self.notices.set(Topic::Workers, self.has_heard_all(scene).then_some(&text));
            return false;
        };
        scene.health.record(incident, verdict, scene.state, scene.out);
        let rollback = AttemptOp::Rollback(Box::new(rollback));
        self.rearranging = scene.out.propose_for_attempt(scene.job, rollback);
        true
    }

    fn incident(&self, scene: &Scene, lost: &BTreeMap<RankId, String>) -> Incident {
        let fault_set = &self.view.fault_set;
        let name = |id: &RankId| scene.job.allocation.get(*id).map(|rank| &rank.info.name);
        let culprits = lost.keys().filter(|id| !fault_set.restarted.contains(id));
        let culprits = culprits.chain(&fault_set.failed).filter_map(name);
        let culprits = culprits.filter(|name| !fault_set.ends.get(name).is_some_and(|end| end.1));
        let live = |id| name(id).filter(|_| !lost.contains_key(id)).map(|w| w.machine.clone());
        Incident {
            at_ms: scene.now_ms,
            culprits: culprits.map(|name| name.machine.clone()).collect(),
            unrestored: fault_set
                .failed
                .iter()
                .filter_map(name)
                .map(|w| w.machine.clone())
                .collect(),
            links: fault_set
                .broken
                .iter()
                .filter_map(|(a, b)| Some((live(a)?, live(b)?)))
                .collect(),
        }
    }

    /// A lost rank's place goes to its own machine's new worker, a spare, or an idle worker.
    fn plan_rollback(
        &self,
        scene: &Scene,
        lost: &BTreeMap<RankId, String>,
        unfit: &BTreeMap<MachineName, String>,
    ) -> Option<Rollback> {
        let (job, registry) = (scene.job, &*scene.registry);
        let is_fit = |worker: &&WorkerInfo| {
            let machine = &worker.name.machine;
            !unfit.contains_key(machine)
                && !job.unlike.contains_key(machine)
                && !scene.state.excluded.contains_key(machine)
        };
        // Only a commit or this rollback frees those, so nothing else would offer them.
        let leavers = job.allocation.iter().filter(|(_, rank)| rank.left.is_some());
        let leavers = leavers.filter_map(|(_, rank)| registry.usable(&rank.info.name));
        let mut others = registry.replacements(job, scene.state).chain(leavers).filter(is_fit);
        let (mut gone, mut new_workers, mut memory) = (BTreeSet::new(), Vec::new(), 0_u64);
        for (id, worker) in job.allocation.staying() {
            let is_kept = !lost.contains_key(&id)
                && !job.unlike.contains_key(&worker.name.machine)
                && !unfit.contains_key(&worker.name.machine)
                && (is_fit(&worker) || scene.state.is_drained(&worker.name.machine));
            let successor = match is_kept {
                true => Some(worker),
                false => registry.usable(&worker.name).filter(is_fit).or_else(|| others.next()),
            };
            memory = memory.saturating_add(successor.map_or(0, |worker| worker.memory_bytes));
            if !is_kept {
                gone.insert(id);
                new_workers.extend(successor.cloned());
            }
        }
        let has_ranks = gone.len() < job.allocation.staying().count() || !new_workers.is_empty();
        let shrinks = new_workers.len() < gone.len();
        if !has_ranks || (shrinks && memory < self.view.assignments.state_bytes) {
            return None;
        }
        let verdicts: BTreeSet<_> = lost.values().collect();
        let mut reason = match &self.view.fault_set.reason {
            Some(reason) if verdicts.is_empty() => reason.clone(),
            _ => list(verdicts),
        };
        for (machine, why) in unfit {
            reason += &format!("; {machine} is quarantined, since {why}");
        }
        Some(Rollback { lost: gone, new_workers, reason })
    }
}
