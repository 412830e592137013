//! Has a job save, and then takes it off its workers: if it has been [stopped](Stop), or if its driver
//! is gone, so that it does not keep them for ever.

use stencil_model::StatementId;
use stencil_protocol::client::DRIVER_GRACE_DEFAULT_MS;

use crate::leader::{Clock, Output, Proposal, Turn};
use crate::state::{Job, JobOp, Op, Phase, Stop};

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
        let is_unsaved =
            |goal| job.history.base.statement < goal || job.checkpoints.is_provisional();
        let stopped_at = job.allocation.stop.as_ref().map(|_| job.run.sequenced.statement);
        job.run.placed && stopped_at.or(self.goal).is_some_and(is_unsaved)
    }

    /// Why a job keeps its workers although its driver's grace period is over.
    pub fn explain(&self, job: &Job) -> Option<&'static str> {
        (self.goal.is_some() && job.is_running()).then_some(
            "the job's driver is gone, and the job keeps its workers until a checkpoint is saved or \
             another job needs them; run the driver again under the same name",
        )
    }

    /// Wakes a suspended job whose driver is there. Returns for how long the driver has been gone, if it
    /// is time to consider suspending the job.
    pub fn review(&mut self, is_connected: bool, turn: &mut Turn) -> Option<u64> {
        let Turn { job, now, ref mut out, .. } = *turn;
        if job.drivers.key.is_none() && !job.is_held_by_user() || !out.is_applied(self.proposal) {
            return None;
        }
        let silence_ms = now.ms - *self.heard_ms.get_or_insert(now.ms);
        if job.is_held_by_user() || job.is_running() && job.allocation.stop.is_some() {
            self.goal = (silence_ms >= grace_ms(job, now)).then_some(job.committed.statement);
            return (job.phase != Phase::Suspended).then_some(silence_ms);
        }
        if silence_ms < grace_ms(job, now) || job.history.finished {
            self.goal = None;
            let is_wanted = (is_connected || job.history.finished) && !job.is_parked();
            if job.phase == Phase::Suspended && is_wanted {
                self.proposal = out.propose_for_job(job, JobOp::Wake);
            }
            return None;
        }
        if job.phase == Phase::Suspended || now.ms < self.next_look_ms {
            return None;
        }
        self.next_look_ms = now.ms + now.timeouts.heartbeat_ms();
        self.goal.get_or_insert(job.committed.statement);
        Some(silence_ms)
    }

    /// Releases a finished job once its driver has been gone for the grace period.
    pub fn review_hold(&mut self, job: &Job, is_present: bool, now: Clock, out: &mut Output) {
        if is_present {
            self.on_heard(now.ms);
        }
        let silence_ms = now.ms - *self.heard_ms.get_or_insert(now.ms);
        if silence_ms >= grace_ms(job, now) && out.is_applied(self.proposal) {
            self.proposal = out.propose(Op::Release(job.id));
        }
    }

    /// Suspends the job, unless that would lose work for no gain. `can_save` says whether a checkpoint
    /// can be expected.
    pub fn suspend(&mut self, silence_ms: u64, can_save: bool, may_release: bool, turn: &mut Turn) {
        let job = turn.job;
        if let Some(fate) = self.fate_of_work(can_save, may_release, turn) {
            let reason = match &job.allocation.stop {
                Some(Stop::ByUser) => format!("a user asked for it; {fate}"),
                Some(Stop::ToRequeue(why)) => format!("{why}; {fate}"),
                None => format!("its driver has been gone for {} s; {fate}", silence_ms / 1000),
            };
            self.proposal = turn.out.propose_for_job(job, JobOp::Suspend { reason });
        }
    }

    /// What would become of the job's work if it were suspended now, or `None` if it should not be.
    fn fate_of_work(&self, can_save: bool, may_release: bool, turn: &Turn) -> Option<String> {
        let Turn { state, job, .. } = *turn;
        let iteration = job.history.base.iteration;
        if !job.is_running() || !job.run.placed {
            return Some("it had nothing on workers".into());
        }
        if !may_release {
            return None;
        }
        if !self.wants_checkpoint(job) {
            return Some(format!("iteration {iteration} is saved"));
        }
        // A driver that is there hands over its answers, and a user's job never repeats work.
        if job.is_held_by_user() || job.allocation.stop.is_some() && can_save && self.goal.is_none()
        {
            return None;
        }
        if !job.history.record.withheld().is_empty() {
            return Some(format!(
                "data that it had fetched was not stored yet, so the job will repeat its work from \
                 iteration {iteration}"
            ));
        }
        // Unsaved work can be done again, but that is worth it only if the workers are wanted.
        let is_queued = |other: &Job| other.phase == Phase::Queued && other.drivers.key.is_some();
        let must_go = job.allocation.stop.is_some() || state.live.values().any(is_queued);
        (!can_save && must_go).then(|| {
            format!(
                "no checkpoint could be saved and it cannot keep its workers, so it will repeat its \
                 work from iteration {iteration}"
            )
        })
    }
}

/// However short the job asks its grace period to be, that outlasts a failover.
fn grace_ms(job: &Job, now: Clock) -> u64 {
    job.spec.driver_grace_ms.unwrap_or(DRIVER_GRACE_DEFAULT_MS).max(now.timeouts.failure_ms())
}
