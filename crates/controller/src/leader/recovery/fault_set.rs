//! Gathers what goes wrong in an attempt, and says which ranks are lost and which machines are to blame.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Failure;
use stencil_protocol::node::WorkerEnd;
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{RankId, WorkerName};

use crate::leader::health::Incident;
use crate::leader::job::grants::Assignments;
use crate::leader::{JobCoordinator, Proposal, Scene, list};
use crate::state::{AttemptOp, Job, JobOp};

/// What has gone wrong in one attempt.
#[derive(Default)]
pub struct FaultSet {
    /// The first fault, other than a lost rank, that only a rollback can fix.
    reason: Option<String>,
    /// Since when a rollback has been called for.
    since_ms: Option<u64>,
    /// When to look again, after a rollback could not be made.
    pub(super) next_try_ms: u64,
    /// The latest proposal to say which machines the job waits for.
    pub(super) waiting: Proposal,
    /// The rank that complained of each broken link, and the rank to which it led.
    broken_links: BTreeSet<(RankId, RankId)>,
    /// Ranks that could not read the checkpoint.
    unrestored: BTreeSet<RankId>,
    /// Ranks that the leader had restarted for a task that seemed stuck. That is not held against
    /// their machines.
    pub(super) restarted: BTreeSet<RankId>,
    /// How workers ended, and whether a kernel is known to be the cause.
    ends: BTreeMap<WorkerName, (String, bool)>,
}

impl FaultSet {
    pub fn is_raised(&self) -> bool {
        self.reason.is_some()
    }

    pub fn raise(&mut self, reason: String) {
        self.reason.get_or_insert(reason);
    }

    pub(super) fn has_broken_links(&self) -> bool {
        !self.broken_links.is_empty()
    }

    /// For how long a rollback has been called for, if one still is.
    pub(super) fn wait_so_far_ms(&mut self, has_lost_ranks: bool, now_ms: u64) -> Option<u64> {
        let is_needed = has_lost_ranks || self.reason.is_some();
        self.since_ms = is_needed.then(|| self.since_ms.unwrap_or(now_ms));
        Some(now_ms - self.since_ms?)
    }

    /// The absent ranks that are not expected back, with what became of each.
    pub(super) fn lost_ranks(
        &self,
        scene: &Scene,
        ranks: &Assignments,
    ) -> BTreeMap<RankId, String> {
        let fates = ranks.absent.iter().filter_map(|(&id, absence)| {
            let worker = &scene.job.allocation.get(id)?.info;
            let name = &worker.name;
            let fate = if scene.registry.has_ended(worker) {
                let how = self.ends.get(name).map(|(how, _)| format!(" ({how})"));
                format!("worker {name} ended{}", how.unwrap_or_default())
            } else if scene.registry.is_silent(&name.machine, scene.now_ms) {
                format!("machine {} fell silent", name.machine)
            } else {
                let is_overdue = scene.now_ms - absence.since_ms >= scene.timeouts.failure_ms();
                let is_accused = absence.hung_up && self.broken_links.iter().any(|it| it.1 == id);
                (is_overdue || is_accused).then(|| format!("worker {name} was cut off"))?
            };
            Some((id, fate))
        });
        fates.collect()
    }

    /// Why the job rolls back. Lost ranks are named first, since other faults tend to follow from them.
    pub(super) fn explain(&self, lost: &BTreeMap<RankId, String>) -> String {
        let reason = self.reason.clone().filter(|_| lost.is_empty());
        reason.unwrap_or_else(|| list(BTreeSet::from_iter(lost.values())))
    }

    /// The part that machines had in this rollback.
    pub(super) fn incident(
        &self,
        job: &Job,
        lost: &BTreeMap<RankId, String>,
        at_ms: u64,
    ) -> Incident {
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
        Incident { at_ms, culprits, unrestored, links }
    }
}

impl JobCoordinator {
    pub fn on_fault(&mut self, scene: &mut Scene, rank: RankId, fault: WorkerFault) {
        let (job, fault_set) = (scene.job, &mut self.view.fault_set);
        let name = |id| job.allocation.get(id).map(|rank| &rank.info.name);
        let Some(worker) = name(rank) else { return };
        match fault {
            WorkerFault::Failed(Failure::UnlikeMachines { place, difference }) => {
                let machine = worker.machine.clone();
                fault_set.raise(format!(
                    "{machine} is left out of the job, because it differs from the driver's \
                     machine in {difference}, on which the kernel `{}` depends",
                    place.kernel
                ));
                let failure = Failure::UnlikeMachines { place, difference };
                let avoid = JobOp::AvoidMachine { machine, failure };
                // The rollback is planned once this is in the state.
                self.rearranging = scene.out.propose_for_job(job, avoid);
            }
            WorkerFault::Failed(failure) => {
                _ = scene.out.propose_for_job(job, JobOp::Fail(failure))
            }
            WorkerFault::LinkBroken(peer) => {
                let Some(other) = name(peer) else { return };
                fault_set.raise(format!("the link from {worker} to {other} broke"));
                fault_set.broken_links.insert((rank, peer));
            }
            WorkerFault::Unreadable(pack) => {
                fault_set.raise(format!("{worker} could not read checkpoint {}", pack.checkpoint));
                fault_set.unrestored.insert(rank);
            }
            WorkerFault::Inconsistent(what) => {
                fault_set.raise(format!("{worker} stopped, since {what}"))
            }
            WorkerFault::NotSaved(id, why) => self.checkpoints.give_up(
                scene,
                id,
                Some(&worker.machine),
                &format!("{worker}: {why}"),
            ),
        }
    }

    pub fn on_worker_ended(&mut self, scene: &mut Scene, name: WorkerName, end: WorkerEnd) {
        let job = scene.job;
        let places: Vec<_> =
            end.suspects.into_iter().filter(|s| s.0 == job.id).map(|s| s.1).collect();
        let (is_rank, worker) = (job.allocation.id_of(&name).is_some(), name.clone());
        if is_rank {
            self.view.fault_set.ends.insert(name, (end.how.clone(), job.has_crashed_at(&places)));
        }
        if end.lacked_memory && is_rank {
            let reason = format!("worker {worker} ended ({})", end.how);
            scene.out.propose_for_attempt(job, AttemptOp::OutOfMemory { reason });
        }
        if !places.is_empty() {
            scene.out.propose_for_job(job, JobOp::Crashed(places, end.how));
        }
    }
}
