//! The jobs that a script opens after its first, whose names are made from that one's.

use stencil_protocol::client::{JobSpec, Refusal};

use super::State;

impl State {
    /// Refuses a later job the name of another run's first job, which it would take over.
    pub(crate) fn check_made_name(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let Some((first, job)) = spec.first_jobs_name().zip(self.live_job(&spec.name).ok()) else {
            return Ok(());
        };
        let is_other_run = match job.spec.number_in_script {
            // A script that opens only this job may have carried on with its export.
            Some(1) => job.exports.origin.as_ref().is_none_or(|origin| {
                origin.contents.description.number_in_script != spec.number_in_script
            }),
            Some(_) => false,
            None => {
                job.drivers.submitted.is_some()
                    && spec.submission.as_ref().is_none_or(|it| it.0 != job.id)
            }
        };
        match is_other_run {
            true => Err(Refusal::Invalid(format!(
                "this job of `{first}` would be called `{}`, which is the name of another run that \
                 has not ended. Give one of the two runs another `--name`",
                spec.name
            ))),
            false => Ok(()),
        }
    }
}
