//! Keeps a failed job's checkpoint, so that a mistake on a driver's last line does not cost the run.

use stencil_checkpoint::Manifest;
use stencil_protocol::JobId;
use stencil_protocol::client::{Outcome, Refusal};
use stencil_protocol::status::EventKind;

use super::orders::Run;
use super::{Applying, Job, State};

/// Each holds three copies of a job's data on the machines' disks.
const SHELVED_MAX: usize = 2;

impl State {
    /// What a job keeps in the stores, unless it will never need anything there again.
    pub(crate) fn manifest(&self, id: JobId) -> Option<&Manifest> {
        self.live.get(&id).or_else(|| self.shelved(id)).map(|job| &job.manifest)
    }

    /// The failed job with this id as it would be retried, if it can be.
    pub(crate) fn shelved(&self, id: JobId) -> Option<&Job> {
        self.shelf.iter().find(|job| job.id == id)
    }

    /// Keeps what a retry needs of a job that has just ended. A run that is begun anew displaces
    /// an earlier one of its name only once it has something to show.
    pub(super) fn shelve(&mut self, job: &Job) {
        let keeps = matches!(job.outcome, Some(Outcome::Failed(_)))
            && job.saved.is_some()
            && !job.exports.is_importing;
        if keeps || job.outcome == Some(Outcome::Finished) {
            self.unshelve(&job.spec.name);
        }
        if keeps {
            if self.shelf.len() == SHELVED_MAX {
                self.shelf.pop_front();
            }
            self.shelf.push_back(job.for_retry());
        }
    }

    pub(super) fn unshelve(&mut self, name: &str) -> Option<Job> {
        self.shelf.remove(self.shelf.iter().position(|job| job.spec.name == name)?)
    }

    /// Puts a failed job back in the queue, where it waits for a driver.
    pub(super) fn retry(&mut self, name: String, cx: &mut Applying) -> Result<(), Refusal> {
        if self.live_job(&name).is_ok() {
            return Err(Refusal::NameTaken(name));
        }
        let Some(mut job) = self.unshelve(&name) else {
            return Err(Refusal::Invalid(format!(
                "no checkpoint of a failed job called `{name}` is kept; only the last \
                 {SHELVED_MAX} jobs that failed after saving one can be retried"
            )));
        };
        let resumed = EventKind::Resumed { attempt: job.attempt, reason: "it was retried".into() };
        job.events.push(cx.time_ms, job.history.base.iteration, resumed);
        self.ended.retain(|ended| ended.id != job.id);
        cx.job = Some(job.id);
        self.live.insert(job.id, job);
        Ok(())
    }
}

impl Job {
    /// What was not committed is dropped, so a fixed driver may differ from there on. So are the
    /// events, since the last of them tells clients that the job is over.
    fn for_retry(&self) -> Self {
        let mut job = Self::new(self.id, self.spec.clone(), self.started_ms);
        job.history = self.history.clone();
        job.history.truncate(self.committed);
        job.run = Run::starting_at(job.history.base, job.history.base_structure.clone());
        (job.committed, job.sequenced_max) = (self.committed, self.committed);
        (job.attempt, job.allocation.next) = (self.attempt.next(), self.allocation.next);
        (job.placement, job.submitted) = (self.placement.clone(), self.submitted.clone());
        (job.manifest, job.saved) = (self.manifest.clone(), self.saved.clone());
        job.manifest.roll_back();
        job.lost_pages.clone_from(&self.lost_pages);
        job.exports = self.exports.for_retry();
        job.events = self.events.emptied();
        job
    }
}
