//! Suspends a job whose driver is gone, so that it does not keep its workers for ever.

use stencil_model::StatementId;
use stencil_protocol::client::DRIVER_GRACE_DEFAULT_MS;

use crate::leader::{Proposal, Scene};
use crate::state::{Job, JobOp};

/// Watches one job's driver. A driver that is frozen counts as gone, like one that has hung up.
#[derive(Default)]
pub struct DriverAbsence {
    /// When the driver was last heard, or this leader first looked for it.
    heard_ms: Option<u64>,
    /// Once the grace period is over: the statements that a checkpoint should hold.
    goal: Option<StatementId>,
    next_look_ms: u64,
    proposal: Proposal,
}

impl DriverAbsence {
    pub fn on_heard(&mut self, now_ms: u64) {
        (self.heard_ms, self.goal) = (Some(now_ms), None);
    }

    /// Whether the job is to be suspended as soon as a newer checkpoint is saved.
    pub fn wants_checkpoint(&self, job: &Job) -> bool {
        self.goal.is_some_and(|goal| job.run.placed && job.history.base.statement < goal)
    }

    /// Why a job keeps its workers although its driver's grace period is over.
    pub fn explain(&self, job: &Job) -> Option<&'static str> {
        (self.goal.is_some() && job.started).then_some(
            "the job's driver is gone, and the job keeps its workers until a checkpoint is saved or \
             another job needs them; run the driver again under the same name",
        )
    }

    /// `is_connected` is about the driver, and `can_save` says whether a checkpoint can be expected.
    pub fn review(&mut self, scene: &mut Scene, is_connected: bool, can_save: bool) {
        let (job, now_ms) = (scene.job, scene.now_ms);
        if job.driver.is_none() || !scene.out.is_applied(self.proposal) {
            return;
        }
        // However short the grace period, it outlasts a failover.
        let grace_ms = job.spec.driver_grace_ms.unwrap_or(DRIVER_GRACE_DEFAULT_MS);
        let silence_ms = now_ms - *self.heard_ms.get_or_insert(now_ms);
        if silence_ms < grace_ms.max(scene.timeouts.failure_ms()) || job.history.finished {
            self.goal = None;
            if job.is_suspended && (is_connected || job.history.finished) {
                self.proposal = scene.out.propose_for_job(job, JobOp::Wake);
            }
            return;
        }
        if job.is_suspended || now_ms < self.next_look_ms {
            return;
        }
        self.next_look_ms = now_ms + scene.timeouts.heartbeat_ms();
        self.goal.get_or_insert(job.committed.statement);
        if let Some(state) = self.state_at_suspension(scene, can_save) {
            let reason = format!("its driver has been gone for {} s; {state}", silence_ms / 1000);
            self.proposal = scene.out.propose_for_job(job, JobOp::Suspend { reason });
        }
    }

    /// What would become of the job's work if it were suspended now, or `None` if it should not be.
    fn state_at_suspension(&self, scene: &Scene, can_save: bool) -> Option<String> {
        let (job, iteration) = (scene.job, scene.job.history.base.iteration);
        if !job.started || !job.run.placed {
            return Some("it had nothing on workers".into());
        }
        // Workers that hold the only copy of a partition are never released.
        if !scene.can_roll_back() && job.waiting.is_empty() {
            return None;
        }
        if !self.wants_checkpoint(job) && job.saved.as_ref().is_none_or(|it| !it.is_provisional) {
            return Some(format!("iteration {iteration} is saved"));
        }
        // Unsaved work can be done again, but that is worth it only if the workers are wanted.
        let is_queued =
            |other: &Job| !other.started && !other.is_suspended && other.driver.is_some();
        (!can_save && scene.state.live.values().any(is_queued)).then(|| {
            format!(
                "no checkpoint could be saved and another job needs its workers, so it will repeat \
                 its work from iteration {iteration}"
            )
        })
    }
}
