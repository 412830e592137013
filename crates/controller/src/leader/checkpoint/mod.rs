//! Begins a job's checkpoints, and has each acknowledged or given up.
//!
//! `review_checkpoints`, in `dispatch/jobs.rs`, calls these steps in order, and `proof` gathers the
//! evidence that an acknowledgement needs.
//!
//! `cap` holds a job back while too much of its work is unsaved.
//! `record` and `exports` save the rest of what a job needs to start again.

pub(super) mod cap;
pub(super) mod exports;
mod proof;
pub(super) mod record;

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::{
    COPIES, Copysets, Cuts, Demand, Inventory, Load, Safety, Schedule, binding_cap_ms,
};
use stencil_model::FieldId;
use stencil_protocol::{CheckpointId, ConfirmationId, MachineName, PackId};

use self::cap::LostWorkCap;
use self::proof::Proof;
use super::job::{Notices, Ranks, Topic};
use super::{Clock, Output, Proposal, Registry};
use crate::State;
use crate::state::{Acknowledgement, Advance, AttemptOp, HISTORY_BYTES_MAX, Job, JobOp, TaskTimes};

/// A history this large is worth even a provisional checkpoint, if there are too few machines.
const HISTORY_BYTES_PROVISIONAL: u64 = 512 << 20;
const OBSERVE_EVERY_MS: u64 = 100;
/// Workers hear of a checkpoint this early, which lets each touch a few GB of new memory for it.
const NOTICE_MS: u64 = 3_000;
/// How long a checkpoint is put off, once its job has got to the place where it was due.
const DEFERRAL_MS_MAX: u64 = 10_000;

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
    /// No checkpoint can be expected that would keep the user's cap, and the log has been told.
    has_cap_lapsed: bool,
    /// Whether the latest checkpoint began because input files may change.
    is_for_files: bool,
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

const TOO_FEW_MACHINES: &str = "no checkpoint can be saved, since fewer than three machines are up \
    and not drained; a failure would undo all work since the last one, or since the start";
const TOO_FEW_DISKS: &str = "no checkpoint can be saved, since a disk has stopped answering and no \
    other can take its place; a failure would undo all work since the last one, or since the start";
const CAP_LAPSES: &str = "; the job goes on beyond its cap on lost work until it can save";

impl Checkpointer {
    /// Call it when an attempt begins or ends, or is inherited from another leader.
    pub fn on_new_attempt(&mut self, job: &Job, now: Clock) {
        self.saved = job.checkpoints.manifest.saved();
        match &mut self.schedule {
            _ if !job.is_running() => self.schedule = None,
            Some(schedule) if !job.run.is_for_patch => schedule.on_rollback(now.ms),
            _ => {
                let since = |began_ms| now.wall_ms.saturating_sub(began_ms);
                let saved = job.checkpoints.saved.as_ref();
                let age_ms = since(saved.map_or(job.started_ms, |it| it.began_ms));
                let schedule = self.schedule.insert(Schedule::new(&job.spec, now.ms, age_ms));
                let has_pending =
                    job.checkpoints.pending.is_some() || job.run.deferral.position().is_some();
                schedule.inherit(has_pending, job.checkpoints.not_saved.is_some());
                schedule.recall_rollbacks(job.events.rollback_times_ms().map(since));
                let took_ms =
                    saved.and_then(|it| job.events.save_time_ms(it.id)?.checked_sub(it.began_ms));
                took_ms.into_iter().for_each(|ms| schedule.recall_save(ms));
            }
        }
    }

    /// Notices a new saved checkpoint. Call it after each command.
    pub fn follow_state(&mut self, job: &Job, now_ms: u64) {
        let Some(schedule) = &mut self.schedule else { return };
        if std::mem::replace(&mut self.saved, job.checkpoints.manifest.saved()) < self.saved {
            schedule.on_saved(now_ms);
            self.cut_off.clear();
            self.has_cap_lapsed &= job.checkpoints.is_provisional();
        }
    }

    /// Call it when the pending checkpoint's order has been recalled.
    pub fn on_withdrawn(&mut self) {
        self.schedule.iter_mut().for_each(Schedule::on_withdrawn);
    }

    /// Whether workers should prepare for a checkpoint.
    pub fn is_due_soon(&self, now_ms: u64) -> bool {
        !self.lacks_stores()
            && self.schedule.as_ref().is_some_and(|it| it.is_due(now_ms + NOTICE_MS))
    }

    /// Whether an acknowledgement is in flight.
    pub fn is_acknowledging(&self, out: &Output) -> bool {
        !out.is_applied(self.acknowledgement)
    }

    /// Whether a checkpoint can be expected, even if nothing more is committed.
    pub fn can_save(&self, state: &State, job: &Job) -> bool {
        !self.lacks_stores() && !self.is_leaving_cut_off(state, job)
    }

    /// Whether the job may be held for a checkpoint. A cap that its user set lapses only once that is said.
    pub fn does_cap_apply(&self, state: &State, job: &Job) -> bool {
        match job.spec.is_cap_firm {
            true => self.has_firm_cap(job) && !self.has_cap_lapsed,
            false => self.can_save(state, job),
        }
    }

    /// A job that began on too few machines has never had a checkpoint to be held for. One whose
    /// record is lost may never have another, and can only finish.
    fn has_firm_cap(&self, job: &Job) -> bool {
        let is_beyond_saving = job.checkpoints.lost_pages.is_some() && self.lacks_stores();
        job.spec.is_cap_firm
            && binding_cap_ms(&job.spec).is_some()
            && (job.checkpoints.has_replicated() || !self.has_too_few_machines)
            && !is_beyond_saving
    }

    /// Whether the driver must wait for a checkpoint to shorten the history. A job that has never
    /// saved one, and whose few machines cannot even store a provisional one, would wait for ever.
    pub fn is_history_full(&self, job: &Job) -> bool {
        let is_hopeless = self.has_too_few_machines && self.is_failing();
        job.history_bytes() > HISTORY_BYTES_MAX
            && (job.checkpoints.has_replicated() || !is_hopeless)
    }

    /// Whether the driver waits for that, and only a provisional checkpoint can be expected.
    pub fn is_stuck_on_history(&self, job: &Job) -> bool {
        job.history_bytes() > HISTORY_BYTES_MAX && self.lacks_stores()
    }

    /// Says why the job's work is not being saved, or its driver is held back.
    pub fn update_notices(&self, job: &Job, notices: &mut Notices) {
        let impossible = self.has_too_few_machines.then_some(TOO_FEW_MACHINES);
        notices.set(Topic::Checkpoints, job.checkpoints.why_not_saved().or(impossible));
        let overfull = "the driver is held back until a checkpoint is saved, since the controllers \
                        hold 1 GiB of its statements";
        notices.set(Topic::History, self.is_history_full(job).then_some(overfull));
    }

    /// The reason for the user, if the driver `awaits_save` and checkpoints keep failing.
    pub fn why_wait_is_late(&self, awaits_save: bool) -> Option<&'static str> {
        (awaits_save && self.is_failing()).then_some(
            "the driver waits until a checkpoint is saved, since it may then change files that \
             kernels have read; mend what keeps checkpoints from being saved, and it goes on",
        )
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

    /// Whether this was the last answer to this job's replica confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        self.proof.count_answer(id)
    }

    /// Whether the pending checkpoint waits for the verification of this pack.
    pub fn awaits(&self, pack: PackId) -> bool {
        self.proof.awaits(pack)
    }

    /// Logs that there are too few machines, as soon as that is known.
    pub fn check_machines(&mut self, job: &Job, machines: usize, now: Clock, out: &mut Output) {
        let are_few = machines < COPIES && now.has_heard_all();
        if !std::mem::replace(&mut self.has_too_few_machines, are_few) && are_few {
            out.propose_for_job(job, JobOp::NotSaved(None, TOO_FEW_MACHINES.into()));
        }
    }

    /// The same for too few disks that answer.
    pub fn check_disks(&mut self, job: &Job, inventory: &Inventory, now: Clock, out: &mut Output) {
        let are_few = inventory.lacks_answering_disks(now.ms);
        if !std::mem::replace(&mut self.has_too_few_disks, are_few) && are_few {
            out.propose_for_job(job, JobOp::NotSaved(None, TOO_FEW_DISKS.into()));
        }
        self.check_cap(job, out);
    }

    /// Lets the cap lapse, after saying so, once no checkpoint can be expected. A provisional one could
    /// keep it, but also strand the job (`journal/bugs/leader-20-cap-while-nothing-is-saved.md`).
    fn check_cap(&mut self, job: &Job, out: &mut Output) {
        let why = job.checkpoints.not_saved.as_deref();
        let why = why.filter(|_| self.has_firm_cap(job) && self.lacks_stores());
        if !std::mem::replace(&mut self.has_cap_lapsed, why.is_some())
            && let Some(why) = why
        {
            let reason = format!("{}{CAP_LAPSES}", why.trim_end_matches(CAP_LAPSES));
            out.propose_for_job(job, JobOp::NotSaved(None, reason));
        }
    }

    /// Whether the job has come far enough for the pending checkpoint to be acknowledged.
    ///
    /// All ranks must have passed its order. The orders before it must be committed, unless the cap
    /// holds them back for the acknowledgement to commit. The driver must also have handed over the
    /// answers to all earlier fetches, which it withholds for a while if they are large.
    pub fn is_reached(
        &mut self,
        job: &Job,
        ranks: &Ranks,
        cap: &LostWorkCap,
        expects_answers: bool,
        now_ms: u64,
    ) -> bool {
        let (Some(pending), Some(schedule)) = (&job.checkpoints.pending, &mut self.schedule) else {
            return false;
        };
        let is_committed = pending.until <= job.run.committed;
        let is_passed = is_committed || pending.until <= ranks.finished();
        // An export cannot wait out a long kernel. It takes the saved checkpoint once this one fails.
        let awaits_kernel = !is_passed && !job.export_needs_checkpoint();
        // Waiting for withheld answers is no failure, so the cap on lost work stays in force.
        let lacks_answers = job.has_withheld_answer_before(pending.mark.statement);
        if awaits_kernel || (lacks_answers && expects_answers) {
            schedule.on_unreached(now_ms);
        }
        !lacks_answers && (is_committed || (is_passed && cap.is_holding()))
    }

    /// Moves the pending checkpoint along. Returns the evidence for it once that is complete, and the
    /// caller must then [acknowledge](Self::acknowledge) it. An error is the reason to give it up.
    pub fn poll(
        &mut self,
        job: &Job,
        may_save: bool,
        inventory: &mut Inventory,
        registry: &Registry,
        now: Clock,
        out: &mut Output,
    ) -> Result<Option<Safety>, &'static str> {
        let (Some(pending), Some(schedule)) = (&job.checkpoints.pending, &mut self.schedule) else {
            return Ok(None);
        };
        if now.has_heard_all() && inventory.lacks_inherited(&job.checkpoints.manifest) {
            return Err(
                "no machine has a sound copy of a field that it inherits, so the next one \
                 writes every field afresh",
            );
        }
        // A checkpoint that needs lost pages of the record cannot be reported as saved, so it must
        // not replace one that was. The exceptions are a job that needs it to shorten its history,
        // and an export that would need no record.
        let is_for_export = job.exports.request.is_some() && job.history.is_at_point(pending.mark);
        let is_history_short = job.history_bytes_since_base() <= Demand::HISTORY_BYTES_EARLY;
        let is_unreportable = job.checkpoints.needs_lost_pages(&job.history, pending.mark);
        if is_unreportable && is_history_short && !is_for_export {
            return Err("a part of the job's record is lost, so no driver could continue from it");
        }
        // A driver may wait in every step, and one checkpoint in each interval has the whole proof.
        let is_extra = self.is_for_files
            && job.checkpoints.not_saved.is_none()
            && job.checkpoints.has_replicated()
            && job.history_bytes() <= Demand::HISTORY_BYTES_EARLY;
        let trust_ms = if is_extra { schedule.policy().interval_ms } else { 0 };
        let awaits_holder = job
            .checkpoints
            .risks()
            .is_some_and(|it| inventory.awaits_holder(&job.checkpoints.manifest, it));
        let safety = match pending.is_provisional {
            _ if !may_save => None,
            true => inventory.provisional_safety(&job.checkpoints.manifest),
            false if awaits_holder => None,
            false => self.proof.poll(job, trust_ms, inventory, registry, now.ms, out),
        };
        // A long record may take longer to read than any timeout.
        if self.proof.take_progress() && safety.is_none() {
            schedule.on_unreached(now.ms);
        }
        if safety.is_none() && schedule.is_overdue(now.ms) {
            return Err("its copies did not reach three machines in time");
        }
        Ok(safety)
    }

    /// Whether the pending checkpoint could become a provisional one, but for its second copies.
    pub fn lacks_second_copies(&self, job: &Job, demand: Demand, inventory: &Inventory) -> bool {
        let is_provisional = job.checkpoints.pending.as_ref().is_some_and(|it| it.is_provisional);
        (is_provisional || self.is_stuck_on_history(job))
            && !may_rest_on_one_machine(job, demand)
            && !inventory.has_second_copies(&job.checkpoints.manifest)
    }

    /// The evidence on which the pending checkpoint becomes a provisional one, for a job whose driver
    /// waits for it. That is once its third copies are late, and no other machine will take them.
    pub fn settle_for_fewer(
        &mut self,
        job: &Job,
        inventory: &Inventory,
        now: Clock,
    ) -> Option<Safety> {
        let pending = job.checkpoints.pending.as_ref()?;
        let is_hopeless = inventory.staying().count() <= COPIES
            || self.is_failing()
            || (job.checkpoints.is_provisional() && job.checkpoints.not_saved.is_some());
        if !(is_hopeless && now.has_heard_all()) {
            return None;
        }
        let safety = inventory.safety_but_for_one(&job.checkpoints.manifest)?;
        self.short_since.take_if(|(id, _)| *id != pending.id);
        let (_, since_ms) = *self.short_since.get_or_insert((pending.id, now.ms));
        // A third copy gets as long again as the others took.
        let (age_ms, short_ms) = (now.wall_ms.saturating_sub(pending.began_ms), now.ms - since_ms);
        (short_ms >= (2 * now.timeouts.failure_ms()).max(age_ms / 2)).then_some(safety)
    }

    /// Proposes the acknowledgement, which makes the pending checkpoint the saved one. `advance`
    /// commits the orders before it, if need be.
    #[allow(clippy::too_many_arguments)]
    pub fn acknowledge(
        &mut self,
        job: &Job,
        safety: Safety,
        inventory: &Inventory,
        advance: Option<Advance>,
        task_times: TaskTimes,
        cap: &LostWorkCap,
        now_ms: u64,
        out: &mut Output,
    ) {
        let Safety { machines_min, bytes } = safety;
        let checkpoint =
            job.checkpoints.manifest.pending().expect("the evidence is for a pending checkpoint");
        // The schedule itself learns of it from the log, but the event gives the next interval.
        let mut next = self.schedule.clone().expect("a running job has a schedule");
        next.on_saved(now_ms);
        let mut policy = next.policy().reason;
        if cap.is_holding() {
            policy += "; the job was held back for this one";
        }
        if self.is_for_files {
            policy += "; the driver waited for this one, since kernels may have read files";
        }
        let saved = Box::new(Acknowledgement {
            checkpoint,
            machines_min,
            bytes,
            policy,
            advance,
            task_times,
            risks: Some(inventory.risks_of_pending(&job.checkpoints.manifest)),
        });
        let op = match self.proof.has_read_all() {
            true => AttemptOp::Acknowledge(saved),
            false => AttemptOp::AcknowledgeProvisionally(saved),
        };
        self.proposal = out.propose_for_attempt(job, op);
        self.acknowledgement = self.proposal;
    }

    /// Abandons this checkpoint if it is pending, and returns whether it did. The one before it stays.
    pub fn give_up(
        &mut self,
        job: &Job,
        id: CheckpointId,
        reason: &str,
        now_ms: u64,
        out: &mut Output,
    ) -> bool {
        if job.checkpoints.manifest.pending() != Some(id) || self.is_proposing(out) {
            return false;
        }
        let reason = format!("checkpoint {id} was not saved: {reason}");
        self.proposal = out.propose_for_job(job, JobOp::NotSaved(Some(id), reason));
        self.schedule.iter_mut().for_each(|schedule| schedule.on_failed(now_ms));
        true
    }

    /// Notes that no store took a shard from `machine`, and says whether to give up the checkpoint
    /// only later. A retry goes on until the other machines have shown whether they fare better.
    pub fn put_off_failure(
        &mut self,
        job: &Job,
        checkpoint: CheckpointId,
        machine: &MachineName,
        reason: &str,
    ) -> bool {
        let is_put_off = job.checkpoints.manifest.pending() == Some(checkpoint)
            && self.schedule.as_ref().is_some_and(|schedule| schedule.misses() > 0)
            && job.allocation.staying().any(|(_, worker)| worker.name.machine != *machine)
            && self.failed_write(job).is_none_or(|earlier| earlier.machine == *machine);
        if is_put_off {
            let (machine, reason) = (machine.clone(), reason.to_owned());
            self.failed_write = Some(FailedWrite { checkpoint, machine, reason });
        }
        is_put_off
    }

    /// The failure of the pending checkpoint that was put off.
    pub fn failed_write(&self, job: &Job) -> Option<&FailedWrite> {
        let pending = job.checkpoints.manifest.pending();
        self.failed_write.as_ref().filter(|failed| Some(failed.checkpoint) == pending)
    }

    /// Notes that a machine alone has blocked a checkpoint. Returns whether to exclude it, which is
    /// after it has blocked two, if it hosts ranks.
    pub fn blame(&mut self, job: &Job, machine: &MachineName) -> bool {
        job.allocation.has_ranks_on(machine) && !self.cut_off.insert(machine.clone())
    }

    fn lacks_stores(&self) -> bool {
        self.has_too_few_machines || self.has_too_few_disks || self.is_failing()
    }

    fn is_failing(&self) -> bool {
        self.schedule.as_ref().is_some_and(Schedule::is_failing)
    }

    /// A checkpoint that began before the work has left a cut-off machine could only time out.
    pub fn is_leaving_cut_off(&self, state: &State, job: &Job) -> bool {
        self.cut_off.iter().any(|machine| {
            state.excluded.contains_key(machine)
                && job.allocation.staying().any(|(_, worker)| worker.name.machine == *machine)
        })
    }

    /// Proposes a new checkpoint if the schedule calls for one, and chooses its copysets.
    pub fn begin_if_due(
        &mut self,
        job: &Job,
        ranks: &Ranks,
        demand: Demand,
        inventory: &mut Inventory,
        now: Clock,
        out: &mut Output,
    ) {
        // A provisional checkpoint is worth repeating, even with no new work.
        let has_news = job.run.sequenced != job.history.base
            || demand.is_saved_lost
            || job.checkpoints.is_provisional();
        let is_stuck = self.is_stuck_on_history(job);
        let Some(schedule) = &mut self.schedule else { return };
        let deferred = job.run.deferral.position();
        deferred.inspect(|_| schedule.on_unreached(now.ms));
        let is_passed = deferred.is_some_and(|position| position <= job.run.committed);
        self.deferred_since_ms = is_passed.then(|| self.deferred_since_ms.unwrap_or(now.ms));
        let is_late = self.deferred_since_ms.is_some_and(|ms| now.ms >= ms + DEFERRAL_MS_MAX);
        if !(job.run.placed && has_news && (is_late || schedule.should_begin(now.ms, demand))) {
            return;
        }
        let may_defer = !(is_late || demand.is_awaited());
        let is_needed = demand.is_for_files || demand.is_exporting || is_stuck;
        let wants_provisional = (is_needed && now.has_heard_all())
            || (job.checkpoints.replicated().is_none()
                && (demand.history_bytes > HISTORY_BYTES_PROVISIONAL || demand.is_saved_lost));
        inventory.forgive(schedule.misses(), now.ms);
        let is_enough = |it: &Copysets| !it.are_lone() || may_rest_on_one_machine(job, demand);
        let provisional =
            || inventory.staying_ring().filter(|it| wants_provisional && is_enough(it));
        // A driver does not wait for room on a third disk.
        let is_short_of_room = (demand.is_for_files && schedule.is_failing()) || is_stuck;
        let with_room = is_short_of_room.then(|| inventory.willing_ring(now.ms)).flatten();
        let copysets =
            with_room.filter(is_enough).or_else(|| inventory.copysets(now.ms)).or_else(provisional);
        if let Some(mut copysets) = copysets {
            let bytes = bytes_by_machine(job, ranks);
            let state_bytes = |machine: &MachineName| bytes.get(machine).copied().unwrap_or(0);
            copysets.cut(cuts(job, ranks));
            let deadline_ms = schedule.begin_for(now.ms, demand);
            inventory.spread(&mut copysets, state_bytes);
            self.is_for_files = demand.is_for_files;
            // If part of the saved checkpoint is lost, this one inherits nothing.
            let (copysets, is_whole) = (Box::new(copysets), demand.is_saved_lost);
            let above = inventory.highest_id(job.id);
            let begin = AttemptOp::Checkpoint { copysets, deadline_ms, is_whole, above, may_defer };
            self.proposal = out.propose_for_attempt(job, begin);
        }
        self.check_machines(job, inventory.staying().count(), now, out);
    }

    /// Tells the schedule the job's size and speed. `block_us` is the time that one block takes.
    #[allow(clippy::too_many_arguments)]
    pub fn observe_load(
        &mut self,
        job: &Job,
        ranks: &Ranks,
        block_us: u64,
        cap: &LostWorkCap,
        registry: &Registry,
        notices: &mut Notices,
        now_ms: u64,
    ) {
        if let Some(schedule) = &mut self.schedule
            && now_ms >= self.next_observation_ms
        {
            self.next_observation_ms = now_ms + OBSERVE_EVERY_MS;
            let bytes = bytes_by_machine(job, ranks);
            let load = Load {
                machines: job.allocation.iter().len().min(registry.node_conns().len()) as u32,
                cores: job.allocation.cores,
                state_bytes: ranks.state_bytes(),
                machine_bytes_max: bytes.into_values().max().unwrap_or(0),
                iterations: job.run.committed_mark.iteration,
                lag_ms: job.run.blocks_ahead() * block_us / 1000,
                is_held: cap.is_holding(),
                is_restoring: job.run.sequenced.statement > job.history.base.statement
                    && job.run.committed_mark.statement == job.history.base.statement,
            };
            schedule.observe(now_ms, load);
            // Until every rank has reported, the size of the state is not known.
            let topic = Topic::CapCost { is_measured: schedule.has_measured_cost() };
            if load.iterations.0 > 0 && notices.get(topic).is_none() {
                notices.set(topic, schedule.cost_warning().as_deref());
            }
        }
    }
}

/// Whether a provisional checkpoint may have a single copy. It ends the history, so the loss of that
/// machine strands the job. One that could still roll back to something safer waits instead.
fn may_rest_on_one_machine(job: &Job, demand: Demand) -> bool {
    demand.is_for_files
        || !job.checkpoints.has_replicated()
        || (demand.is_saved_lost && job.checkpoints.is_provisional())
}

/// How to cut the workers' states, going by the fullest. What its other fields leave is taken to be
/// shared evenly by its lists.
fn cuts(job: &Job, ranks: &Ranks) -> Cuts {
    let fullest =
        job.allocation.staying().map(|(rank, _)| (ranks.state_bytes_of(rank), rank)).max();
    let Some((bytes, rank)) = fullest else { return Cuts::default() };
    let (schema, partitions) = (job.run.structure.schema(), job.placement.partitions(rank));
    let size = |field| {
        partitions.iter().map(|&it| schema.stored_bytes(field, it).map(|it| it as u64)).sum()
    };
    let fields = (0..schema.fields.len() as u32).map(FieldId);
    let sizes: Vec<(_, Option<u64>)> = fields.map(|field| (field, size(field))).collect();
    let lists = sizes.iter().filter(|it| it.1.is_none()).count().max(1) as u64;
    let list_bytes = bytes.saturating_sub(sizes.iter().filter_map(|it| it.1).sum()) / lists;
    Cuts::new(
        ranks.state_bytes(),
        bytes,
        &Vec::from_iter(sizes.iter().map(|&(id, it)| (id, it.unwrap_or(list_bytes)))),
    )
}

/// The size of the job's state on each of its machines, as their workers last reported it.
fn bytes_by_machine<'a>(job: &'a Job, ranks: &Ranks) -> BTreeMap<&'a MachineName, u64> {
    let mut bytes = BTreeMap::<_, u64>::new();
    for (rank, worker) in job.allocation.staying() {
        let total = bytes.entry(&worker.name.machine).or_default();
        *total = total.saturating_add(ranks.state_bytes_of(rank));
    }
    bytes
}
