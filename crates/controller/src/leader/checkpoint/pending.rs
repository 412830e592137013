//! Moves the pending checkpoint along, and has it acknowledged or given up.

use stencil_checkpoint::{COPIES, Demand, Inventory, Safety};
use stencil_protocol::{CheckpointId, ConfirmationId, MachineName, PackId};

use super::cap::LostWorkCap;
use super::{Checkpointer, FailedWrite, may_rest_on_one_machine};
use crate::leader::Turn;
use crate::leader::job::Ranks;
use crate::state::{Acknowledgement, Advance, AttemptOp, Job, JobOp, TaskTimes};

impl Checkpointer {
    /// Whether this was the last answer to this job's replica confirmation.
    pub fn count_answer(&mut self, id: ConfirmationId) -> bool {
        self.proof.count_answer(id)
    }

    /// Whether the pending checkpoint waits for the verification of this pack.
    pub fn awaits(&self, pack: PackId) -> bool {
        self.proof.awaits(pack)
    }

    /// Whether the job has come far enough for the pending checkpoint to be acknowledged.
    ///
    /// All ranks must have passed its order. The orders before it must be committed, unless the cap
    /// holds them back for the acknowledgement to commit. The driver must also have handed over the
    /// answers to all earlier fetches, which it withholds for a while if they are large.
    pub fn is_reached(
        &mut self,
        ranks: &Ranks,
        cap: &LostWorkCap,
        expects_answers: bool,
        turn: &Turn,
    ) -> bool {
        let Turn { job, now, .. } = *turn;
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
            schedule.on_unreached(now.ms);
        }
        !lacks_answers && (is_committed || (is_passed && cap.is_holding()))
    }

    /// Moves the pending checkpoint along. Returns the evidence for it once that is complete, and the
    /// caller must then [acknowledge](Self::acknowledge) it. An error is the reason to give it up.
    pub fn poll(
        &mut self,
        may_save: bool,
        turn: &mut Turn,
    ) -> Result<Option<Safety>, &'static str> {
        let Turn { job, now, .. } = *turn;
        let (Some(pending), Some(schedule)) = (&job.checkpoints.pending, &mut self.schedule) else {
            return Ok(None);
        };
        if now.has_heard_all() && turn.inventory.lacks_inherited(&job.checkpoints.manifest) {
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
        let awaits_holder = job
            .checkpoints
            .risks()
            .is_some_and(|it| turn.inventory.awaits_holder(&job.checkpoints.manifest, it));
        let safety = match pending.is_provisional {
            _ if !may_save => None,
            true => turn.inventory.provisional_safety(&job.checkpoints.manifest),
            false if awaits_holder => None,
            false => self.proof.poll(turn),
        };
        // A long record may take longer to read than any timeout.
        if self.proof.take_progress() && safety.is_none() {
            schedule.on_progress(now.ms);
        }
        // An export cannot wait, since the job's allocation may be about to end.
        if turn.inventory.is_receiving(job.id, pending.id) && !job.export_needs_checkpoint() {
            schedule.on_progress(now.ms);
        }
        if safety.is_none() && schedule.is_overdue(now.ms) {
            return Err("its copies did not reach three machines in time");
        }
        Ok(safety)
    }

    /// Whether the pending checkpoint could become a provisional one, but for its second copies.
    pub fn lacks_second_copies(&self, job: &Job, demand: Demand, inventory: &Inventory) -> bool {
        let is_provisional = job.checkpoints.pending.as_ref().is_some_and(|it| it.is_provisional);
        (is_provisional || self.needs_provisional(job))
            && !may_rest_on_one_machine(job, demand)
            && !inventory.has_second_copies(&job.checkpoints.manifest)
    }

    /// The evidence on which the pending checkpoint becomes a provisional one, for a job whose driver
    /// waits for it. That is once its third copies are late, and no other machine will take them.
    pub fn settle_for_fewer(&mut self, turn: &Turn) -> Option<Safety> {
        let Turn { job, now, ref inventory, .. } = *turn;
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
    pub fn acknowledge(
        &mut self,
        safety: Safety,
        advance: Option<Advance>,
        task_times: TaskTimes,
        cap: &LostWorkCap,
        turn: &mut Turn,
    ) {
        let Turn { job, now, ref mut out, .. } = *turn;
        let Safety { machines_min, bytes } = safety;
        let checkpoint =
            job.checkpoints.manifest.pending().expect("the evidence is for a pending checkpoint");
        // The schedule itself learns of it from the log, but the event gives the next interval.
        let mut next = self.schedule.clone().expect("a running job has a schedule");
        next.on_saved(now.ms, job.is_paused_for_save());
        out.propose_for_job(job, JobOp::Timed(next.timings()));
        let mut policy = next.policy().reason;
        if cap.is_holding() {
            policy += "; the job was held back for this one";
        }
        let saved = Box::new(Acknowledgement {
            checkpoint,
            machines_min,
            bytes,
            policy,
            advance,
            task_times,
            risks: Some(turn.inventory.risks_of_pending(&job.checkpoints.manifest)),
        });
        self.proposal = out.propose_for_attempt(job, AttemptOp::Acknowledge(saved));
        self.acknowledgement = self.proposal;
    }

    /// Abandons this checkpoint if it is pending, and returns whether it did. The one before it stays.
    pub fn give_up(&mut self, id: CheckpointId, reason: &str, turn: &mut Turn) -> bool {
        let Turn { job, now, ref mut out, .. } = *turn;
        if job.checkpoints.manifest.pending() != Some(id) || self.is_proposing(out) {
            return false;
        }
        let reason = format!("checkpoint {id} was not saved: {reason}");
        self.proposal = out.propose_for_job(job, JobOp::NotSaved(Some(id), reason));
        self.schedule.iter_mut().for_each(|schedule| schedule.on_failed(now.ms));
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
}
