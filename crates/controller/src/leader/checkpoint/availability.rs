//! Notices when a job's checkpoints cannot be saved, and says what waits for them meanwhile.

use stencil_checkpoint::{COPIES, Inventory, Schedule};

use super::Checkpointer;
use crate::State;
use crate::leader::job::{Notices, Topic};
use crate::leader::{Clock, Output};
use crate::state::{HISTORY_BYTES_MAX, Job, JobOp};

const TOO_FEW_MACHINES: &str = "no checkpoint can be saved, since fewer than three machines are up \
    and not drained; a failure would undo all work since the last one, or since the start";
const TOO_FEW_DISKS: &str = "no checkpoint can be saved, since a disk has stopped answering and no \
    other can take its place; a failure would undo all work since the last one, or since the start";

impl Checkpointer {
    /// Whether a checkpoint can be expected, even if nothing more is committed.
    pub fn can_save(&self, state: &State, job: &Job) -> bool {
        !self.lacks_stores() && !self.is_leaving_cut_off(state, job)
    }

    /// Whether the job may be held for a checkpoint. A cap that nobody asked for lapses while none can be
    /// saved. A job that began on too few machines has never had a checkpoint to be held for. One whose
    /// record is lost may never have another, and can only finish.
    pub fn does_cap_apply(&self, state: &State, job: &Job) -> bool {
        if !job.spec.is_cap_firm {
            return self.can_save(state, job);
        }
        let is_beyond_saving = job.checkpoints.lost_pages.is_some() && self.lacks_stores();
        (job.checkpoints.has_replicated() || !self.has_too_few_machines) && !is_beyond_saving
    }

    /// Whether the driver must wait for a checkpoint to shorten the history. A job that has never
    /// saved one, and whose few machines cannot even store a provisional one, would wait for ever.
    pub fn is_history_full(&self, job: &Job) -> bool {
        let is_hopeless = self.has_too_few_machines && self.is_failing();
        job.history_bytes() > HISTORY_BYTES_MAX
            && (job.checkpoints.has_replicated() || !is_hopeless)
    }

    /// Whether the job waits for a checkpoint, and only a provisional one can be expected. Its cap is worth
    /// one only if it could go back to the saved one too (`journal/bugs/leader-20-cap-while-nothing-is-saved.md`).
    pub fn needs_provisional(&self, job: &Job) -> bool {
        let (saved, ledger) = (&job.checkpoints, job.files.ledger());
        let keeps_cap = || {
            (self.is_held && job.spec.is_cap_firm && saved.has_replicated())
                && (saved.is_provisional() || ledger.can_repeat_from(job.history.base.record))
        };
        self.lacks_stores() && (job.history_bytes() > HISTORY_BYTES_MAX || keeps_cap())
    }

    /// Says why the job's work is not being saved, or its driver is held back.
    pub fn update_notices(&self, job: &Job, notices: &mut Notices) {
        let impossible = self.has_too_few_machines.then_some(TOO_FEW_MACHINES);
        notices.set(Topic::Checkpoints, job.checkpoints.why_not_saved().or(impossible));
        let overfull = "the driver is held back until a checkpoint is saved, since the controllers \
                        hold 1 GiB of its statements";
        notices.set(Topic::History, self.is_history_full(job).then_some(overfull));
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
    }

    pub(super) fn lacks_stores(&self) -> bool {
        self.has_too_few_machines || self.has_too_few_disks || self.is_failing()
    }

    pub(super) fn is_failing(&self) -> bool {
        self.schedule.as_ref().is_some_and(Schedule::is_failing)
    }

    /// A checkpoint that began before the work has left a cut-off machine could only time out.
    pub fn is_leaving_cut_off(&self, state: &State, job: &Job) -> bool {
        self.cut_off.iter().any(|machine| {
            state.excluded.contains_key(machine)
                && job.allocation.staying().any(|(_, worker)| worker.name.machine == *machine)
        })
    }
}
