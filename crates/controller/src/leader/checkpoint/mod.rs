//! Begins a job's checkpoints, and has each acknowledged or given up.
//!
//! It also keeps the cap on lost work, by holding back commits (`journal/lost-work-cap.md`). Workers
//! stop by themselves once commits do, since the horizon stays where it is. A checkpoint is an order
//! that they already have, so it is written all the same, and its acknowledgement commits the orders
//! before it.
//!
//! `record` and `exports` save the rest of what a job needs to start again.

pub(super) mod exports;
mod proof;
pub(super) mod record;

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::{COPIES, Demand, Load, Safety, Schedule, span};
use stencil_protocol::{CheckpointId, ConfirmationId, MachineName, Position};

use self::proof::Proof;
use super::job::grants::Assignments;
use super::job::notices::{Notices, Topic};
use super::{Proposal, Scene};
use crate::state::{Acknowledgement, Advance, AttemptOp, CheckpointPosition, Job, JobOp};

/// A history this large is worth even a provisional checkpoint, if there are too few machines.
const HISTORY_BYTES_PROVISIONAL: u64 = 512 << 20;
const OBSERVE_EVERY_MS: u64 = 100;

/// The leader's side of one job's checkpoints.
#[derive(Default)]
pub(super) struct Checkpointer {
    /// Present while the job runs.
    schedule: Option<Schedule>,
    /// The saved checkpoint, as the schedule last heard of it.
    saved: Option<CheckpointId>,
    /// Only one proposal about checkpoints is in flight.
    proposal: Proposal,
    proof: Proof,
    has_too_few_machines: bool,
    /// The machines that have each kept a checkpoint from being saved, since one last was.
    cut_off: BTreeSet<MachineName>,
    next_observation_ms: u64,
}

/// What the job's coordinator knows, and the checkpointer needs.
pub(super) struct JobProgress<'a> {
    pub assignments: &'a Assignments,
    /// Every rank has finished the orders before this.
    pub finished: Position,
    /// The time that one block takes.
    pub block_us: u64,
    /// Whether every rank is present and working, with no fault raised.
    pub is_sound: bool,
    /// Whether machines that are not connected are really away, and not just finding a new leader.
    pub has_heard_all: bool,
    pub has_driver: bool,
    /// Whether some page of the job's record may be lost. No checkpoint is acknowledged meanwhile.
    pub is_record_in_doubt: bool,
    /// Whether the job is to be suspended as soon as its work is saved.
    pub is_suspending: bool,
}

const TOO_FEW_MACHINES: &str = "no checkpoint can be saved, since fewer than three machines are up; \
    a failure would undo all work since the last one, or since the start";

impl Checkpointer {
    /// `is_inherited` says that the attempt began under another leader. All its time is then taken
    /// to be progress.
    pub fn on_new_attempt(&mut self, scene: &Scene, is_inherited: bool) {
        let (job, now) = (scene.job, scene.now_ms);
        self.saved = job.manifest.saved();
        match &mut self.schedule {
            _ if !job.is_running() => self.schedule = None,
            Some(schedule) => schedule.on_rollback(now),
            None => {
                let since = |began_ms| scene.out.wall_ms.saturating_sub(began_ms);
                let age_ms = since(job.saved.as_ref().map_or(job.started_ms, |it| it.began_ms));
                let schedule = self.schedule.insert(Schedule::new(&job.spec, now, age_ms));
                let has_unsaved = is_inherited && job.run.sequenced != job.history.base;
                let pending_ms = job.run.pending.as_ref().map(|it| since(it.began_ms));
                schedule.inherit(
                    if has_unsaved { age_ms } else { 0 },
                    pending_ms,
                    job.not_saved.is_some(),
                );
            }
        }
    }

    /// Brings the unsaved work up to date. Call it whenever workers may have gained or finished
    /// orders, and after each command.
    pub fn count_progress(&mut self, scene: &Scene, is_working: bool) {
        let Some(schedule) = &mut self.schedule else { return };
        schedule.count_progress(scene.now_ms, scene.out.wall_ms, is_working);
        if std::mem::replace(&mut self.saved, scene.job.manifest.saved()) != self.saved {
            schedule.on_saved(scene.now_ms);
            self.cut_off.clear();
        }
    }

    /// Decides whether the finished orders before `until` must wait for a checkpoint. `None` means
    /// that there are none to commit.
    pub fn should_hold(&mut self, scene: &Scene, until: Option<Position>) -> bool {
        let (job, run, can_save) = (scene.job, &scene.job.run, self.can_save(scene));
        let ends_job =
            job.history.finished && run.sequenced == job.history.head && until == Some(run.next);
        let could_hold =
            until.is_some() && can_save && run.sequenced != job.history.base && !ends_job;
        self.schedule.as_mut().is_some_and(|schedule| schedule.review_hold(could_hold))
    }

    /// Whether finished work waits for a checkpoint.
    pub fn is_holding(&self) -> bool {
        self.schedule.as_ref().is_some_and(Schedule::is_held)
    }

    /// Whether a checkpoint can be expected, even if nothing more is committed.
    pub fn can_save(&self, scene: &Scene) -> bool {
        !self.has_too_few_machines && !self.is_failing() && !self.is_leaving_cut_off(scene)
    }

    /// Whether there are too few machines to save one, and provisional ones keep failing.
    pub fn are_hopeless(&self) -> bool {
        self.has_too_few_machines && self.is_failing()
    }

    /// Why no checkpoint can begin. The driver hears this at once, however short its job.
    pub fn why_impossible(&self) -> Option<&'static str> {
        self.has_too_few_machines.then_some(TOO_FEW_MACHINES)
    }

    /// The reason for the user, while the job is held back.
    pub fn why_held(&self, job: &Job) -> Option<String> {
        let cap = span(job.spec.work_lost_max_ms.filter(|_| self.is_holding())?);
        Some(format!(
            "the job is held back until a checkpoint is saved, so that a failure undoes at most \
             {cap}; if this recurs, allow more lost work, or use more machines"
        ))
    }

    /// The job's schedule, while it runs.
    pub fn schedule(&self) -> Option<&Schedule> {
        self.schedule.as_ref()
    }

    /// Whether this was the last answer to this job's replica confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        self.proof.count_answer(id)
    }

    /// Logs that there are too few machines, as soon as that is known.
    pub fn check_machines(&mut self, scene: &mut Scene, has_heard_all: bool) {
        let are_few = scene.registry.node_conns().len() < COPIES && has_heard_all;
        if !std::mem::replace(&mut self.has_too_few_machines, are_few) && are_few {
            scene.out.propose_for_job(scene.job, JobOp::NotSaved(None, TOO_FEW_MACHINES.into()));
        }
    }

    /// Begins a checkpoint, or moves the pending one along. Returns the evidence for that one once
    /// it is complete, and the caller must then [acknowledge](Self::acknowledge) it.
    pub fn review(
        &mut self,
        scene: &mut Scene,
        progress: &JobProgress,
        notices: &mut Notices,
    ) -> Option<Safety> {
        self.observe_load(scene, progress, notices);
        let (job, inventory) = (scene.job, &scene.inventory);
        match &job.run.pending {
            _ if !scene.out.is_applied(self.proposal) => {}
            None => self.begin(scene, progress),
            Some(pending) if progress.has_heard_all && inventory.lacks_inherited(&job.manifest) => {
                let reason = "no machine has a sound copy of a field that it inherits, so the next \
                              one writes every field afresh";
                self.give_up(scene, pending.id, None, reason);
            }
            Some(pending) if is_futile(job, pending) => {
                let reason =
                    "a part of the job's record is lost, so no driver could continue from it";
                self.give_up(scene, pending.id, None, reason);
            }
            Some(pending) => return self.wait_for_copies(scene, pending, progress),
        }
        None
    }

    /// Has the pending checkpoint called saved. `advance` commits the orders before it, if need be.
    pub fn acknowledge(&mut self, scene: &mut Scene, safety: Safety, advance: Option<Advance>) {
        let (job, Safety { machines_min, bytes }) = (scene.job, safety);
        let checkpoint = job.manifest.pending().expect("the evidence is for a pending checkpoint");
        // The schedule itself learns of it from the log, but the event gives the next interval.
        let mut next = self.schedule.clone().expect("a running job has a schedule");
        next.on_saved(scene.now_ms);
        let mut policy = next.policy().reason;
        if self.is_holding() {
            policy += "; the job was held back for this one";
        }
        let saved = Box::new(Acknowledgement { checkpoint, machines_min, bytes, policy, advance });
        self.proposal = scene.out.propose_for_attempt(job, AttemptOp::Acknowledge(saved));
    }

    /// Does nothing unless this checkpoint is pending. The one before it stays.
    /// `writer` is the machine of a worker that no store took a copy from.
    pub fn give_up(
        &mut self,
        scene: &mut Scene,
        id: CheckpointId,
        writer: Option<&MachineName>,
        reason: &str,
    ) {
        let job = scene.job;
        if job.manifest.pending() != Some(id) || !scene.out.is_applied(self.proposal) {
            return;
        }
        let reason = format!("checkpoint {id} was not saved: {reason}");
        self.proposal = scene.out.propose_for_job(job, JobOp::NotSaved(Some(id), reason));
        self.schedule.iter_mut().for_each(|schedule| schedule.on_failed(scene.now_ms));
        // Exclude a machine after it has blocked two checkpoints, if it hosts ranks.
        if let Some(machine) = scene.inventory.unreachable(&job.manifest, writer).cloned()
            && job.allocation.ranks_on(&machine).next().is_some()
            && !self.cut_off.insert(machine.clone())
        {
            scene.health.quarantine_unreachable(machine, scene.state, scene.registry, scene.out);
        }
    }

    fn is_failing(&self) -> bool {
        self.schedule.as_ref().is_some_and(Schedule::is_failing)
    }

    /// A checkpoint that began before the work has left a cut-off machine could only time out.
    fn is_leaving_cut_off(&self, scene: &Scene) -> bool {
        self.cut_off.iter().any(|machine| {
            scene.state.excluded.contains_key(machine)
                && scene.job.allocation.staying().any(|(_, worker)| worker.name.machine == *machine)
        })
    }

    fn begin(&mut self, scene: &mut Scene, progress: &JobProgress) {
        let (job, now, assignments) = (scene.job, scene.now_ms, progress.assignments);
        let demand = Demand {
            is_saved_lost: progress.has_heard_all && scene.inventory.lacks_saved(&job.manifest),
            is_suspending: progress.is_suspending,
            is_exporting: job.is_export_checkpoint_due(progress.has_driver, scene.out.wall_ms),
            history_bytes: job.history.bytes(),
        };
        let has_news = job.run.sequenced != job.history.base || demand.is_saved_lost;
        let is_well = progress.is_sound && !self.is_leaving_cut_off(scene);
        let Some(schedule) = &mut self.schedule else { return };
        if !(job.run.placed && has_news && is_well && schedule.should_begin(now, demand)) {
            return;
        }
        let wants_provisional = job.replicated_checkpoint().is_none()
            && (demand.history_bytes > HISTORY_BYTES_PROVISIONAL || demand.is_saved_lost);
        let provisional = || scene.inventory.ring().filter(|_| wants_provisional);
        if let Some(mut copysets) = scene.inventory.copysets(now).or_else(provisional) {
            let bytes = bytes_by_machine(job, assignments);
            copysets.balance(|machine| bytes.get(machine).copied().unwrap_or(0));
            let deadline_ms = schedule.begin_for(now, demand);
            if schedule.needs_stripes(deadline_ms) {
                copysets.stripe();
            }
            // If part of the saved checkpoint is lost, this one inherits nothing.
            let begin =
                AttemptOp::Checkpoint(Box::new(copysets), deadline_ms, demand.is_saved_lost);
            self.proposal = scene.out.propose_for_attempt(job, begin);
        }
        self.check_machines(scene, progress.has_heard_all);
    }

    fn wait_for_copies(
        &mut self,
        scene: &mut Scene,
        pending: &CheckpointPosition,
        progress: &JobProgress,
    ) -> Option<Safety> {
        let (job, schedule) = (scene.job, self.schedule.as_mut()?);
        let is_committed = pending.until <= job.run.committed;
        let is_reached = is_committed || pending.until <= progress.finished;
        // An export cannot wait out a long kernel. It takes the saved checkpoint once this one fails.
        if !is_reached && !job.export_needs_checkpoint() {
            schedule.on_unreached(scene.now_ms);
        }
        let can_acknowledge = is_committed || (is_reached && schedule.is_held());
        let safety = match pending.is_provisional {
            _ if !can_acknowledge || progress.is_record_in_doubt => None,
            true => scene.inventory.provisional_safety(&job.manifest),
            false => self.proof.poll(scene),
        };
        if safety.is_none() && schedule.is_overdue(scene.now_ms) {
            self.give_up(
                scene,
                pending.id,
                None,
                "its copies did not reach three machines in time",
            );
        }
        safety
    }

    fn observe_load(&mut self, scene: &Scene, progress: &JobProgress, notices: &mut Notices) {
        let job = scene.job;
        if let Some(schedule) = &mut self.schedule
            && scene.now_ms >= self.next_observation_ms
        {
            self.next_observation_ms = scene.now_ms + OBSERVE_EVERY_MS;
            let bytes = bytes_by_machine(job, progress.assignments);
            let load = Load {
                machines: job.allocation.iter().len().min(scene.registry.node_conns().len()) as u32,
                cores: job.allocation.cores,
                state_bytes: progress.assignments.state_bytes,
                machine_bytes_max: bytes.into_values().max().unwrap_or(0),
                iterations: job.run.committed_mark.iteration,
                lag_ms: job.run.blocks_ahead() * progress.block_us / 1000,
            };
            schedule.observe(scene.now_ms, load);
            // Until every rank has reported, the size of the state is not known.
            let topic = Topic::CapCost { is_measured: schedule.has_measured_cost() };
            if load.iterations.0 > 0 && notices.get(topic).is_none() {
                notices.set(topic, schedule.cost_warning().as_deref());
            }
        }
    }
}

/// Whether `pending` must not replace the last checkpoint that was reported, because it could not be
/// reported itself. It may if the job needs it to shorten its history, or if its export would need no record.
fn is_futile(job: &Job, pending: &CheckpointPosition) -> bool {
    let is_for_export = job.exports.request.is_some() && job.history.is_at_point(pending.mark);
    let is_history_short = job.history.bytes() <= Demand::HISTORY_BYTES_EARLY;
    job.needs_lost_pages(pending.mark) && is_history_short && !is_for_export
}

/// The size of the job's state on each of its machines, as their workers last reported it.
fn bytes_by_machine<'a>(job: &'a Job, assignments: &Assignments) -> BTreeMap<&'a MachineName, u64> {
    let mut bytes = BTreeMap::<_, u64>::new();
    for (rank, worker) in job.allocation.staying() {
        let total = bytes.entry(&worker.name.machine).or_default();
        *total = total.saturating_add(assignments.state_bytes_of(rank));
    }
    bytes
}
