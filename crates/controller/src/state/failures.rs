//! Keeps a new job from taking the name of one whose failure nobody has heard of.
//!
//! Whoever runs a script again expects it to continue its job. A new one would begin at step 0, over
//! the failed one's results. So the first such request is refused, and that tells of the failure.

use std::sync::Arc;

use stencil_model::Failure;
use stencil_protocol::JobId;
use stencil_protocol::client::{Outcome, Refusal, Request};

use super::State;

impl State {
    /// Refuses once, if the last job of the name that `request` asks for has failed unheard.
    pub(super) fn tell_of_failure(&mut self, request: &Request) -> Result<(), Refusal> {
        let (Request::Open(_, spec) | Request::Submit { spec, .. }) = request else {
            return Ok(());
        };
        let (name, may_begin) = (&spec.name, !spec.is_rerun && spec.submission.is_none());
        let Some(job) = self.named(name).filter(|_| may_begin) else { return Ok(()) };
        let Some(Outcome::Failed(failure)) = job.outcome() else { return Ok(()) };
        let is_kept = self.shelved(job.id).is_some();
        // A driver that a user runs has shown its own error.
        let is_news = match job.drivers.is_by_hand() {
            true => !matches!(failure, Failure::Driver(_)),
            false => is_kept,
        };
        if job.drivers.is_failure_heard || !is_news {
            return Ok(());
        }
        let retry = match is_kept {
            true => format!("To go on from its checkpoint, first run `stencil retry {name}`. "),
            false => String::new(),
        };
        let why = format!(
            "the script's last run did not see the end of the job `{name}`, which has failed since: \
             {}. {retry}Another run will begin a new job, with the files as they are now. So first \
             put back any input that the job has changed, or give each version of a file a name of \
             its own",
            failure.to_string().trim_end_matches('.')
        );
        self.note_failure_heard(job.id);
        Err(Refusal::Invalid(why))
    }

    /// A job that a user drives is heard of by its driver, and any other by whoever waits for it.
    pub(super) fn on_failure_heard(&mut self, id: JobId, is_driver: bool) {
        if self.job(id).is_some_and(|job| job.drivers.is_by_hand() == is_driver) {
            self.note_failure_heard(id);
        }
    }

    pub(super) fn note_failure_heard(&mut self, id: JobId) {
        if let Some(job) = self.ended.iter_mut().find(|job| job.id == id) {
            Arc::make_mut(job).note_failure_heard();
        }
    }
}
