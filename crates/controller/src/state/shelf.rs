//! Keeps a failed job's checkpoint, so that it can be retried or exported.

use std::sync::Arc;

use stencil_checkpoint::Manifest;
use stencil_protocol::JobId;
use stencil_protocol::client::{Outcome, Refusal};

use super::{Applying, Job, State};

/// How many failed jobs the commands of a log from before format 4 keep.
const FORMERLY_SHELVED_MAX: usize = 2;

impl State {
    /// What a job keeps in the stores, unless it will never need anything there again.
    pub(crate) fn manifest(&self, id: JobId) -> Option<&Manifest> {
        self.live.get(&id).or_else(|| self.shelved(id)).map(|job| &job.checkpoints.manifest)
    }

    /// The failed job with this id as it would be retried, if it can be.
    pub(crate) fn shelved(&self, id: JobId) -> Option<&Job> {
        self.shelf.iter().find(|job| job.id == id)
    }

    /// The failed job that a request for `name` means, if its checkpoint is kept.
    pub(super) fn shelved_as(&self, name: &str) -> Option<JobId> {
        self.named(name).map(|job| job.id).filter(|&id| self.shelved(id).is_some())
    }

    /// Adds the remedy to the refusal of an export, if an earlier job of that name is kept. It is
    /// another run, so it must not pass for the one that was asked for.
    pub(super) fn name_kept_job(&self, name: &str, refusal: Refusal) -> Refusal {
        if self.shelf.iter().all(|job| job.spec.name != name) {
            return refusal;
        }
        Refusal::Invalid(format!(
            "the last job called `{name}` has left no checkpoint, but an earlier one that failed \
             has. To export that, first bring it back with `stencil retry`"
        ))
    }

    /// Keeps what a retry or an export needs of a job that has just ended. A run that is begun anew
    /// displaces an earlier one of its name only once it has something to show.
    pub(super) fn shelve(&mut self, job: &Job, cx: &Applying) {
        let keeps = job.outcome().is_some_and(|it| job.keeps_checkpoint_after(it));
        if keeps || job.outcome() == Some(&Outcome::Finished) {
            self.discard_shelved(&job.spec.name, cx);
        }
        if keeps {
            if !self.keeps_every_failed_job && self.shelf.len() == FORMERLY_SHELVED_MAX {
                let exported = self
                    .shelf
                    .iter()
                    .find(|it| it.exports.exported == it.checkpoints.manifest.saved());
                let name = exported.unwrap_or(&self.shelf[0]).spec.name.clone();
                self.discard_shelved(&name, cx);
            }
            self.shelf.push_back(job.for_retry(cx));
        }
    }

    /// Lets go of the checkpoint of the failed job with this name. Says if one was kept.
    pub(super) fn discard_shelved(&mut self, name: &str, cx: &Applying) -> bool {
        if let Some(id) = self.shelved_as(name) {
            self.change_shelved(id, |job| job.give_up_export("its checkpoint was freed first", cx));
        }
        self.unshelve(name).is_some()
    }

    /// Changes a failed job whose checkpoint is kept. Clients find its new events with the ended job.
    pub(super) fn change_shelved(&mut self, id: JobId, change: impl FnOnce(&mut Job)) {
        let Some(job) = self.shelf.iter_mut().find(|job| job.id == id) else { return };
        let first = job.events.next();
        change(job);
        if let Some(ended) = self.ended.iter_mut().find(|ended| ended.id == id) {
            Arc::make_mut(ended).copy_news(job, first);
        }
    }

    fn unshelve(&mut self, name: &str) -> Option<Job> {
        self.shelf.remove(self.shelf.iter().position(|job| job.spec.name == name)?)
    }

    /// Puts a failed job back in the queue, where it waits for a driver.
    pub(super) fn retry(&mut self, name: String, cx: &mut Applying) -> Result<(), Refusal> {
        if self.live_job(&name).is_ok() {
            return Err(Refusal::NameTaken(name));
        }
        let Some(mut job) = self.unshelve(&name) else {
            return Err(Refusal::Invalid(format!(
                "no checkpoint of a failed job called `{name}` is kept; only a job that failed after \
                 saving one can be retried, until `stencil cancel` frees it"
            )));
        };
        job.note_resumed("it was retried".into(), cx);
        self.ended.retain(|ended| ended.id != job.id);
        cx.job = Some(job.id);
        self.live.insert(job.id, job);
        Ok(())
    }
}
