//! Gathers what goes wrong in an attempt, for `recovery` to judge.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::Failure;
use stencil_protocol::node::WorkerEnd;
use stencil_protocol::worker::Trouble;
use stencil_protocol::{MemberId, WorkerName};

use super::{Conductor, Proposal, Scene};
use crate::state::{AttemptOp, JobOp};

/// What has gone wrong in one attempt.
#[derive(Default)]
pub(super) struct Alarm {
    /// The first thing that only a rollback can mend.
    pub reason: Option<String>,
    /// Since when a rollback has been called for.
    pub since_ms: Option<u64>,
    pub next_try_ms: u64,
    /// Who complained of a link, and to whom it led.
    pub broken: BTreeSet<(MemberId, MemberId)>,
    pub accused: BTreeSet<MemberId>,
    /// Members that failed at their part, though they are alive.
    pub failed: BTreeSet<MemberId>,
    /// How members ended, and whether a kernel is known to be the cause.
    pub ends: BTreeMap<WorkerName, (String, bool)>,
    pub waiting: Proposal,
}

impl Alarm {
    pub fn raise(&mut self, reason: String) {
        self.reason.get_or_insert(reason);
    }

    pub fn is_raised(&self) -> bool {
        self.reason.is_some() || self.since_ms.is_some()
    }
}

impl Conductor {
    pub fn on_trouble(&mut self, scene: &mut Scene, member: MemberId, trouble: Trouble) {
        let (job, alarm) = (scene.job, &mut self.view.alarm);
        let name = |id| job.crew.get(id).map(|member| &member.info.name);
        let Some(worker) = name(member) else { return };
        match trouble {
            Trouble::Failed(Failure::UnlikeMachines { place, difference }) => {
                let machine = worker.machine.clone();
                alarm.raise(format!(
                    "{machine} is left out of the job, because it differs from the driver's \
                     machine in {difference}, on which the kernel `{}` depends",
                    place.kernel
                ));
                let failure = Failure::UnlikeMachines { place, difference };
                let avoid = JobOp::AvoidMachine { machine, failure };
                // The rollback is planned once this is in the state.
                self.rearranging = scene.out.propose_for_job(job, avoid);
            }
            Trouble::Failed(failure) => drop(scene.out.propose_for_job(job, JobOp::Fail(failure))),
            Trouble::LinkBroken(peer) => {
                let Some(other) = name(peer) else { return };
                alarm.raise(format!("the link from {worker} to {other} broke"));
                alarm.broken.insert((member, peer));
                alarm.accused.insert(peer);
            }
            Trouble::Unreadable(pack) => {
                alarm.raise(format!("{worker} could not read checkpoint {}", pack.checkpoint));
                alarm.failed.insert(member);
            }
            Trouble::Inconsistent(what) => alarm.raise(format!("{worker} stopped, since {what}")),
            Trouble::NotSaved(id, why) => self.give_up_checkpoint(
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
        let (is_rank, worker) = (job.crew.id_of(&name).is_some(), name.clone());
        if is_rank {
            self.view.alarm.ends.insert(name, (end.how.clone(), job.has_crashed_at(&places)));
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
