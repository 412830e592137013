//! Changes what a live job asks of the cluster: its size, its priority, and whether it is to run.

use stencil_protocol::client::{Refusal, Update};

use crate::state::{Job, Phase, Stop};

impl Job {
    pub fn update(&mut self, update: Update) -> Result<(), Refusal> {
        match update {
            Update::Suspend => self.allocation.set_stop(Some(Stop::ByUser)),
            Update::Release if self.is_held_by_user() => self.allocation.set_stop(None),
            Update::Release => {
                return Err(Refusal::Invalid(format!(
                    "nobody has suspended the job `{0}`; `stencil why {0}` says what it waits for",
                    self.spec.name
                )));
            }
            Update::Set { workers, priority } => {
                self.drivers.note_update(workers.is_some(), priority.is_some());
                self.spec.workers = workers.unwrap_or(self.spec.workers);
                self.spec.priority = priority.unwrap_or(self.spec.priority);
                workers.flatten().inspect(|&n| self.allocation.set_strength(n as usize));
            }
        }
        Ok(())
    }

    pub fn is_held_by_user(&self) -> bool {
        self.allocation.stop == Some(Stop::ByUser)
    }

    /// Has a running job stop, so that it can save and return to the queue.
    pub(super) fn requeue(&mut self, reason: String) {
        if self.is_running() && self.allocation.stop.is_none() {
            self.allocation.set_stop(Some(Stop::ToRequeue(reason)));
        }
    }

    pub(super) fn wake(&mut self) {
        if self.phase == Phase::Suspended && !self.is_held_by_user() {
            self.phase = Phase::Queued;
            self.allocation.set_stop(None);
        }
    }
}
