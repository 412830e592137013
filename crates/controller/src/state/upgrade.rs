//! A job runs only in the format in which it began. After an upgrade, it can only be exported.

use stencil_model::Failure;
use stencil_protocol::client::{Refusal, Request};

use super::{Applying, Ask, Job, State};

impl State {
    /// Fails the jobs that a build of an earlier format has left unfinished. They keep their checkpoints.
    pub(super) fn upgrade_to(&mut self, format: u32, cx: &mut Applying) {
        if std::mem::replace(&mut self.format, format) < format {
            for id in Vec::from_iter(self.live.keys().copied()) {
                self.change_job(id, cx, |job, cx| job.fail(Failure::Upgraded, cx));
            }
            self.last_earlier_job = self.shelf.iter().map(|job| job.id).max();
        }
    }

    /// The kept job of an earlier format that has this name, unless a live one has taken its place.
    pub(crate) fn earlier_job(&self, name: &str) -> Option<&Job> {
        let mut earlier = self.shelf.iter().filter(|job| Some(job.id) <= self.last_earlier_job);
        earlier.find(|job| job.spec.name == name && self.live_job(name).is_err())
    }

    /// Refuses to go on with such a job, or to begin another over its results.
    pub(super) fn unless_for_earlier_job(&self, ask: Ask) -> Ask {
        let name = match &ask {
            Ask::Begin(Request::Open(_, spec) | Request::Submit { spec, .. }) => &spec.name,
            Ask::Request(Request::Retry(_, name)) => name,
            _ => return ask,
        };
        let Some(job) = self.earlier_job(name) else { return ask };
        Ask::Refuse(Refusal::Invalid(format!(
            "an earlier release of Stencil began the job `{name}`, so it can only be exported. To go \
             on from its checkpoint, run `stencil export {name} DIR`, and then its driver with \
             `--resume-from DIR`. To begin afresh, first run `stencil cancel {name}`",
            name = job.spec.name
        )))
    }
}
