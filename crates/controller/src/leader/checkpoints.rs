//! Decides when a checkpoint begins, and when it is saved or given up.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::{ConfirmationStatus, Load, ReplicaConfirmation, Safety, Schedule};
use stencil_protocol::node::ToNode;
use stencil_protocol::{CheckpointId, ConfirmationId, MachineName};

use super::coordinator::View;
use super::notices::Topic;
use super::{JobCoordinator, Proposal, Scene};
use crate::state::{Acknowledgement, Advance, AttemptOp, CheckpointPosition, Job, JobOp};

/// A history this large is worth a checkpoint before one is due.
const HISTORY_BYTES_EARLY: u64 = 256 << 20;
/// A history this large is worth even a provisional checkpoint, if there are too few machines.
const HISTORY_BYTES_PROVISIONAL: u64 = 2 * HISTORY_BYTES_EARLY;
const EARLY_GAP_MS: u64 = 2000;
/// After this many failures in a row, the job no longer waits for checkpoints. One may be chance.
const FAILURES_MAX: u32 = 2;
const OBSERVE_EVERY_MS: u64 = 100;
/// Looking for every pack of the saved checkpoint costs O(packs).
const CENSUS_EVERY_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Checkpoints {
    pub schedule: Option<Schedule>,
    /// Why none can begin. The driver hears this at once, however short its job.
    pub impossible: Option<String>,
    /// Only one proposal about checkpoints is in flight.
    proposal: Proposal,
    began_ms: u64,
    confirmation: Option<(CheckpointId, ReplicaConfirmation)>,
    /// How many machines have yet to answer it.
    unheard: usize,
    /// How many have failed since one was saved.
    failures: u32,
    /// The machines that have each kept one from being saved, since one last was.
    cut_off: BTreeSet<MachineName>,
    /// Whether no connected machine has some part of the saved one. The next then inherits nothing.
    is_lost: bool,
    next_census_ms: u64,
    next_observation_ms: u64,
}

impl Checkpoints {
    pub fn on_new_attempt(&mut self, scene: &Scene) {
        let (job, now) = (scene.job, scene.now_ms);
        self.confirmation = None;
        match &mut self.schedule {
            _ if !job.is_running() => self.schedule = None,
            Some(schedule) => schedule.on_rollback(now),
            None => {
                let safe_ms = job.saved.as_ref().map_or(job.started_ms, |cut| cut.began_ms);
                let unsaved_ms = scene.out.wall_ms.saturating_sub(safe_ms);
                let schedule = self.schedule.insert(Schedule::new(&job.spec, now, unsaved_ms));
                if job.run.pending.is_some() {
                    schedule.begin(now);
                }
                self.failures = job.not_saved.is_some().into();
            }
        }
    }

    /// Whether there are too few machines to save one, and provisional ones keep failing.
    pub fn are_hopeless(&self) -> bool {
        self.impossible.is_some() && self.failures >= FAILURES_MAX
    }

    /// Whether this was the last answer to this job's replica confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        let is_ours = self.confirmation.as_ref().is_some_and(|(_, call)| call.id == id);
        self.unheard = self.unheard.saturating_sub(is_ours.into());
        is_ours && self.unheard == 0
    }

    /// Calls the roll once every copy has been reported or verified, and is `None` until enough have answered.
    fn proven_safety(&mut self, scene: &mut Scene, id: CheckpointId) -> Option<Safety> {
        let call = self.confirmation.as_ref().filter(|(of, _)| *of == id);
        let present = match call.map(|(_, call)| scene.inventory.confirmation_status(call)) {
            Some(ConfirmationStatus::Waiting) => return None,
            Some(ConfirmationStatus::Enough(present)) => Some(present),
            Some(ConfirmationStatus::Void) | None => None,
        };
        let Some(safety) = scene.inventory.safety(&scene.job.manifest) else {
            // Any copy that replaces the lost one is younger than the call.
            self.confirmation = None;
            return None;
        };
        if !scene.inventory.is_verified(&scene.job.manifest) {
            for (machine, request) in scene.inventory.request_verification(&scene.job.manifest) {
                if let Some(conn) = scene.registry.node_conn(&machine) {
                    scene.out.tell_node(conn, request);
                }
            }
            self.confirmation = None;
            return None;
        }
        if let Some(present) = present {
            return Some(Safety { machines_min: safety.machines_min.min(present), ..safety });
        }
        let call = scene.inventory.call_roll(&scene.job.manifest);
        for conn in call.machines().filter_map(|machine| scene.registry.node_conn(machine)) {
            scene.out.tell_node(conn, ToNode::ReplicaConfirmation(call.id));
        }
        self.unheard = call.machines().count();
        self.confirmation = Some((id, call));
        None
    }
}

impl JobCoordinator {
    pub fn review_checkpoints(&mut self, scene: &mut Scene) {
        self.observe_load(scene);
        if !scene.out.is_applied(self.checkpoints.proposal) {
            return;
        }
        self.look_for_losses(scene);
        match &scene.job.run.pending {
            Some(cut)
                if self.checkpoints.is_lost
                    && scene.inventory.lacks_inherited(&scene.job.manifest) =>
            {
                let reason = "no machine has a sound copy of a field that it inherits, so the next \
                              one writes every field afresh";
                self.give_up_checkpoint(scene, cut.id, None, reason.into());
            }
            Some(cut) if is_futile(scene.job, cut) => {
                let reason =
                    "a part of the job's record is lost, so no driver could continue from it";
                self.give_up_checkpoint(scene, cut.id, None, reason.into());
            }
            Some(cut) => self.finish_checkpoint(scene, cut),
            None => self.begin_checkpoint(scene),
        }
    }

    /// Does nothing unless this checkpoint is pending. The one before it stays.
    /// `writer` is the machine of a worker that no store took a copy from.
    pub fn give_up_checkpoint(
        &mut self,
        scene: &mut Scene,
        id: CheckpointId,
        writer: Option<&MachineName>,
        reason: String,
    ) {
        let (job, checkpoints) = (scene.job, &mut self.checkpoints);
        if job.manifest.pending() == Some(id) && scene.out.is_applied(checkpoints.proposal) {
            let reason = format!("checkpoint {id} was not saved: {reason}");
            checkpoints.proposal =
                scene.out.propose_for_job(job, JobOp::NotSaved(Some(id), reason));
            checkpoints.schedule.iter_mut().for_each(|schedule| schedule.on_failed(scene.now_ms));
            checkpoints.failures += 1;
            // Once may be chance, and only a machine with work is in the way.
            if let Some(machine) = scene.inventory.unreachable(&job.manifest, writer).cloned()
                && job.allocation.ranks_on(&machine).next().is_some()
                && !checkpoints.cut_off.insert(machine.clone())
            {
                scene.health.quarantine_unreachable(
                    machine,
                    scene.state,
                    scene.registry,
                    scene.out,
                );
            }
        }
    }

    /// Says so if there are too few machines, as soon as that is known.
    pub fn check_machines(&mut self, scene: &mut Scene) {
        let few = scene.registry.node_conns().len() < 3 && self.has_heard_all(scene);
        let (job, checkpoints) = (scene.job, &mut self.checkpoints);
        if !few {
            checkpoints.impossible = None;
        } else if checkpoints.impossible.is_none() {
            let reason = "no checkpoint can be saved, since fewer than three machines are up; \
                          a failure would undo all work since the last one, or since the start";
            scene.out.propose_for_job(job, JobOp::NotSaved(None, reason.into()));
            checkpoints.impossible = Some(reason.into());
        }
    }

    /// Whether a checkpoint can be expected, even if nothing more is committed.
    pub fn can_save(&self, scene: &Scene) -> bool {
        let Checkpoints { impossible, failures, .. } = &self.checkpoints;
        impossible.is_none() && *failures < FAILURES_MAX && !self.is_leaving_cut_off(scene)
    }

    /// A checkpoint that began before the work has left a cut-off machine could only time out.
    fn is_leaving_cut_off(&self, scene: &Scene) -> bool {
        self.checkpoints.cut_off.iter().any(|machine| {
            scene.state.excluded.contains_key(machine)
                && scene.job.allocation.staying().any(|(_, worker)| worker.name.machine == *machine)
        })
    }

    fn look_for_losses(&mut self, scene: &Scene) {
        if scene.now_ms >= self.checkpoints.next_census_ms && self.has_heard_all(scene) {
            self.checkpoints.next_census_ms = scene.now_ms + CENSUS_EVERY_MS;
            self.checkpoints.is_lost = !scene.inventory.needed(&scene.job.manifest).is_empty();
        }
    }

    fn begin_checkpoint(&mut self, scene: &mut Scene) {
        if self.is_leaving_cut_off(scene) {
            return;
        }
        let (job, now, checkpoints) = (scene.job, scene.now_ms, &mut self.checkpoints);
        let Some(schedule) = &mut checkpoints.schedule else { return };
        let bulky = job.history.bytes() > HISTORY_BYTES_EARLY;
        let due = schedule.is_due(now)
            || (checkpoints.is_lost && schedule.may_retry(now))
            || self.view.unsaved_work.is_held
            || (self.driver_absence.wants_checkpoint(job) && checkpoints.failures < FAILURES_MAX)
            || job.is_export_checkpoint_due(self.driver.is_some(), scene.out.wall_ms)
            || (bulky && now >= checkpoints.began_ms + EARLY_GAP_MS);
        let has_news =
            job.run.placed && (job.run.sequenced != job.history.base || checkpoints.is_lost);
        let is_well =
            self.view.assignments.absent.is_empty() && self.view.assignments.held_back.is_empty();
        if !(due && has_news && is_well) || self.view.fault_set.is_raised() {
            return;
        }
        let wants_provisional = job.replicated_checkpoint().is_none()
            && (job.history.bytes() > HISTORY_BYTES_PROVISIONAL || checkpoints.is_lost);
        let provisional = || scene.inventory.ring().filter(|_| wants_provisional);
        if let Some(mut copysets) = scene.inventory.copysets(now).or_else(provisional) {
            let bytes = bytes_by_machine(job, &self.view);
            copysets.balance(|machine| bytes.get(machine).copied().unwrap_or(0));
            let is_whole = std::mem::take(&mut checkpoints.is_lost);
            // One that begins late must hurry.
            let room_ms = self.view.unsaved_work.room_ms(job).map_or(u64::MAX, |ms| ms - ms / 6);
            let deadline_ms = schedule.begin(now).min(room_ms.try_into().unwrap_or(u32::MAX));
            let begin = AttemptOp::Checkpoint(Box::new(copysets), deadline_ms, is_whole);
            checkpoints.proposal = scene.out.propose_for_attempt(job, begin);
            checkpoints.began_ms = now;
        }
        self.check_machines(scene);
    }

    fn finish_checkpoint(&mut self, scene: &mut Scene, cut: &CheckpointPosition) {
        let job = scene.job;
        if job.awaits_history(cut) {
            return self.wait_for_history(scene, cut);
        }
        let is_committed = cut.until <= job.run.committed;
        let is_reached = is_committed || cut.until <= self.finished();
        let is_held = self.view.unsaved_work.is_held && is_reached;
        // An export cannot wait out a long kernel. It takes the saved checkpoint once this one fails.
        if !is_reached && !job.export_needs_checkpoint() {
            self.checkpoints.schedule.iter_mut().for_each(|each| each.on_unreached(scene.now_ms));
        }
        if (is_committed || is_held)
            && !self.page_repair.is_in_doubt(job)
            && let Some(safety) = match cut.is_provisional {
                true => scene.inventory.provisional_safety(&job.manifest),
                false => self.checkpoints.proven_safety(scene, cut.id),
            }
        {
            let advance = self.advance_to(scene, cut.until);
            if is_committed || advance.is_some() {
                self.acknowledge(scene, cut.id, safety, advance);
            }
        } else if self.checkpoints.schedule.as_ref().is_some_and(|s| s.is_overdue(scene.now_ms)) {
            let reason = "its copies did not reach three machines in time".into();
            self.give_up_checkpoint(scene, cut.id, None, reason);
        }
    }

    /// The statements that a checkpoint needs may never be committed, if the cap on lost work holds
    /// commits back or an export cannot wait. It is then exchanged for one that needs none.
    fn wait_for_history(&mut self, scene: &mut Scene, cut: &CheckpointPosition) {
        let (job, checkpoints) = (scene.job, &mut self.checkpoints);
        let Some(schedule) = &mut checkpoints.schedule else { return };
        if !job.export_needs_checkpoint() {
            schedule.on_unreached(scene.now_ms);
        }
        if self.view.unsaved_work.is_held || schedule.is_overdue(scene.now_ms) {
            schedule.on_failed(scene.now_ms);
            let reason = format!(
                "checkpoint {} was dropped: it left out fields that later launches overwrite, and \
                 the job could not wait for those",
                cut.id
            );
            checkpoints.proposal =
                scene.out.propose_for_job(job, JobOp::NotSaved(Some(cut.id), reason));
        }
    }

    fn acknowledge(
        &mut self,
        scene: &mut Scene,
        checkpoint: CheckpointId,
        Safety { machines_min, bytes }: Safety,
        advance: Option<Advance>,
    ) {
        let checkpoints = &mut self.checkpoints;
        let schedule = checkpoints.schedule.as_mut().expect("a running job has a schedule");
        schedule.on_saved(scene.now_ms);
        let mut policy = schedule.policy().reason;
        if self.view.unsaved_work.is_held {
            policy += "; the job was held back for this one";
        }
        let saved = Box::new(Acknowledgement { checkpoint, machines_min, bytes, policy, advance });
        checkpoints.proposal =
            scene.out.propose_for_attempt(scene.job, AttemptOp::Acknowledge(saved));
        checkpoints.cut_off.clear();
        checkpoints.is_lost = false;
        checkpoints.failures = 0;
    }

    fn observe_load(&mut self, scene: &Scene) {
        let (job, checkpoints) = (scene.job, &mut self.checkpoints);
        if let Some(schedule) = &mut checkpoints.schedule
            && scene.now_ms >= checkpoints.next_observation_ms
        {
            checkpoints.next_observation_ms = scene.now_ms + OBSERVE_EVERY_MS;
            let load = Load {
                machines: job.allocation.iter().len().min(scene.registry.node_conns().len()) as u32,
                cores: job.allocation.cores,
                state_bytes: self.view.assignments.state_bytes,
                machine_bytes_max: bytes_by_machine(job, &self.view)
                    .into_values()
                    .max()
                    .unwrap_or(0),
                is_held: self.view.unsaved_work.is_held,
                iterations: job.run.committed_mark.iteration,
                lag_ms: job.run.blocks_ahead() * self.view.pacer.block_us().unwrap_or(0) / 1000,
            };
            schedule.observe(scene.now_ms, load);
            // Until every rank has reported, the size of the state is not known.
            let topic = Topic::CapCost { is_measured: schedule.has_measured_cost() };
            if load.iterations.0 > 0 && self.notices.get(topic).is_none() {
                self.notices.set(topic, schedule.cost_warning().as_deref());
            }
        }
    }
}

/// Whether `cut` must not replace the last checkpoint that was reported, because it could not be reported
/// itself. It may if the job needs it to shorten its history, or if its export would need no record.
fn is_futile(job: &Job, cut: &CheckpointPosition) -> bool {
    let is_for_export = job.exports.request.is_some() && job.history.is_at_point(cut.mark);
    job.needs_lost_pages(cut.mark) && job.history.bytes() <= HISTORY_BYTES_EARLY && !is_for_export
}

/// The size of the job's state on each of its machines, as their workers last reported it.
fn bytes_by_machine<'a>(job: &'a Job, view: &View) -> BTreeMap<&'a MachineName, u64> {
    let mut bytes = BTreeMap::<_, u64>::new();
    for (rank, worker) in job.allocation.staying() {
        let total = bytes.entry(&worker.name.machine).or_default();
        *total = total.saturating_add(view.assignments.state_bytes_of(rank));
    }
    bytes
}
