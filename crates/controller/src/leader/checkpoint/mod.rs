//! The leader's side of a job's checkpoints.
//!
//! `review_checkpoints`, in `dispatch/jobs.rs`, calls the steps in order. `begin` orders a checkpoint,
//! `pending` has it acknowledged or given up, and `proof` gathers the evidence for that.
//!
//! `availability` notices when none can be saved, and `cap` holds a job back while too much of its work
//! is unsaved. `record` and `exports` save the rest of what a job needs to start again.

mod availability;
mod begin;
pub(super) mod cap;
pub(super) mod exports;
mod pending;
mod proof;
pub(super) mod record;

use std::collections::BTreeSet;

use stencil_checkpoint::{Demand, Schedule};
use stencil_protocol::{CheckpointId, MachineName};

use self::proof::Proof;
use super::{Clock, Output, Proposal};
use crate::state::Job;

/// The leader's side of one job's checkpoints.
#[derive(Default)]
pub(super) struct Checkpointer {
    /// Present while the job runs.
    schedule: Option<Schedule>,
    /// The saved checkpoint, as the schedule last heard of it.
    saved: Option<CheckpointId>,
    /// Only one proposal about checkpoints is in flight.
    proposal: Proposal,
    /// The latest of them that was an acknowledgement.
    acknowledgement: Proposal,
    proof: Proof,
    has_too_few_machines: bool,
    has_too_few_disks: bool,
    /// Whether its cap held the job back, when that was last observed.
    is_held: bool,
    /// Since when the pending checkpoint has lacked only third copies, while the driver waits for it.
    short_since: Option<(CheckpointId, u64)>,
    /// The machines that have each kept a checkpoint from being saved, since one last was.
    cut_off: BTreeSet<MachineName>,
    failed_write: Option<FailedWrite>,
    /// Since when the job has been at or beyond the place from which its checkpoint is put off.
    deferred_since_ms: Option<u64>,
    next_observation_ms: u64,
}

/// No store took a shard from this machine, so the checkpoint cannot be saved.
#[derive(Clone)]
pub(super) struct FailedWrite {
    checkpoint: CheckpointId,
    pub machine: MachineName,
    pub reason: String,
}

impl Checkpointer {
    /// Call it when an attempt begins or ends, or is inherited from another leader.
    pub fn on_new_attempt(&mut self, job: &Job, now: Clock) {
        self.saved = job.checkpoints.manifest.saved();
        match &mut self.schedule {
            _ if !job.is_running() => self.schedule = None,
            Some(schedule) if job.run.is_for_patch => schedule.on_restart(now.ms),
            Some(schedule) => schedule.on_rollback(now.ms),
            None => {
                let since = |began_ms| now.wall_ms.saturating_sub(began_ms);
                let age_ms = since(job.unsaved_from_ms());
                let schedule = Schedule::new(&job.spec, job.save_timings, now.ms, age_ms);
                let schedule = self.schedule.insert(schedule);
                let has_pending =
                    job.checkpoints.pending.is_some() || job.run.deferral.position().is_some();
                schedule.inherit(has_pending, job.checkpoints.not_saved.is_some());
                schedule.recall_rollbacks(job.events.rollback_times_ms().map(since));
            }
        }
    }

    /// Notices a new saved checkpoint. Call it after each command.
    pub fn follow_state(&mut self, job: &Job, now_ms: u64) {
        let Some(schedule) = &mut self.schedule else { return };
        if std::mem::replace(&mut self.saved, job.checkpoints.manifest.saved()) < self.saved {
            schedule.on_saved(now_ms, job.has_paused_for(self.saved));
            self.cut_off.clear();
        }
    }

    /// Call it when the pending checkpoint's order has been recalled.
    pub fn on_withdrawn(&mut self) {
        self.schedule.iter_mut().for_each(Schedule::on_withdrawn);
    }

    /// See [`Schedule::is_half_over`].
    pub fn is_half_over(&self, now_ms: u64) -> bool {
        self.schedule.as_ref().is_some_and(|it| it.is_half_over(now_ms))
    }

    /// Whether an acknowledgement is in flight.
    pub fn is_acknowledging(&self, out: &Output) -> bool {
        !out.is_applied(self.acknowledgement)
    }

    /// How often the job checkpoints and why, if that is more recent than what the log says.
    pub fn policy(&self, job: &Job) -> Option<String> {
        let schedule = self.schedule.as_ref().filter(|_| job.checkpoints.why_not_saved().is_none());
        Some(schedule?.policy().reason)
    }

    /// Whether a proposal about checkpoints is in flight. No other may be made meanwhile.
    pub fn is_proposing(&self, out: &Output) -> bool {
        !out.is_applied(self.proposal)
    }
}

/// Whether a provisional checkpoint may have a single copy. It ends the history, so the loss of that
/// machine strands the job. One that could still roll back to something safer waits instead.
fn may_rest_on_one_machine(job: &Job, demand: Demand) -> bool {
    demand.is_for_files
        || !job.checkpoints.has_replicated()
        || (demand.is_saved_lost && job.checkpoints.is_provisional())
}
