//! Gathers what goes wrong in an attempt, for `recovery` to judge.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Failure;
use stencil_protocol::node::WorkerEnd;
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{RankId, WorkerName};

use super::{JobCoordinator, Proposal, Scene};
use crate::state::{AttemptOp, JobOp};

/// What has gone wrong in one attempt.
#[derive(Default)]
pub(super) struct FaultSet {
    /// The first thing that only a rollback can fix.
    pub reason: Option<String>,
    /// Since when a rollback has been called for.
    pub since_ms: Option<u64>,
    pub next_try_ms: u64,
    /// Who complained of a link, and to whom it led.
    pub broken: BTreeSet<(RankId, RankId)>,
    pub accused: BTreeSet<RankId>,
    /// Ranks that failed at their part, though they are alive.
    pub failed: BTreeSet<RankId>,
    /// Ranks that the leader had restarted for a task that seemed stuck. That is not held against
    /// their machines.
    pub restarted: BTreeSet<RankId>,
    /// How ranks ended, and whether a kernel is known to be the cause.
    pub ends: BTreeMap<WorkerName, (String, bool)>,
    pub waiting: Proposal,
}

impl FaultSet {
    pub fn raise(&mut self, reason: String) {
        self.reason.get_or_insert(reason);
    }

    pub fn is_raised(&self) -> bool {
        self.reason.is_some() || self.since_ms.is_some()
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
                fault_set.broken.insert((rank, peer));
                fault_set.accused.insert(peer);
            }
            WorkerFault::Unreadable(pack) => {
                fault_set.raise(format!("{worker} could not read checkpoint {}", pack.checkpoint));
                fault_set.failed.insert(rank);
            }
            WorkerFault::Inconsistent(what) => {
                fault_set.raise(format!("{worker} stopped, since {what}"))
            }
            WorkerFault::NotSaved(id, why) => self.give_up_checkpoint(
                scene,
                id,
                Some(&worker.machine),
                format!("{worker}: {why}"),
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
