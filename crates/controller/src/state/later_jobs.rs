//! The jobs that a script opens after its first, whose names are made from that one's.
//!
//! Those of a submitted script are kept until it exits, so that their records answer its reruns.

use std::sync::Arc;

use stencil_protocol::JobId;
use stencil_protocol::client::{JobSpec, Refusal, ResultKind, Results};
use stencil_protocol::status::ScriptState;

use super::{Applying, Job, State};

impl State {
    /// The submitted job whose script opens `spec` as a later one. The cluster may have forgotten it.
    pub(super) fn first_job_of(&self, spec: &JobSpec) -> Option<JobId> {
        let (id, _) = spec.submission.as_ref()?;
        let name = spec.first_jobs_name()?;
        self.job(*id).is_none_or(|job| job.spec.name == name).then_some(*id)
    }

    /// The finished job that an earlier run of the script of `first` had opened under this name.
    pub(super) fn finished_later_job(&self, first: JobId, name: &str) -> Option<JobId> {
        let mut later = self.ended.iter().filter(|job| job.first_job() == Some(first));
        later.find(|job| job.spec.name == name && job.can_repeat_script()).map(|job| job.id)
    }

    /// Whether a later job has updated a file, or has read one from a job that keeps its record. That
    /// one will not write it again, and its successors may have. Any other can be repeated, whatever
    /// has become of its results.
    pub(super) fn cannot_be_recomputed(&self, job: &Job) -> bool {
        let (Some(first), ledger) = (job.first_job(), job.files.ledger()) else { return false };
        let mut kept = self.ended.iter().filter(|it| it.first_job() == Some(first));
        ledger.has_updated_files() || kept.any(|it| ledger.has_read_results_of(it.files.ledger()))
    }

    /// A job that is computed again may put back files that the next ones have updated, so those
    /// must be computed again too.
    pub(super) fn drop_records_after(&mut self, first: JobId, spec: &JobSpec, cx: &Applying) {
        let is_later = |it: &&mut Arc<Job>| {
            it.first_job() == Some(first) && it.spec.number_in_script > spec.number_in_script
        };
        for job in self.ended.iter_mut().filter(is_later) {
            let job = Arc::make_mut(job);
            job.end_script(ScriptState::Missing, cx);
            job.release_driver();
        }
    }

    /// The live jobs that the script of the submitted job called `name` has opened after that one.
    pub(super) fn live_later_jobs(&self, name: &str) -> Vec<JobId> {
        let first = self.named(name).map(|job| job.id);
        let later = self.live.values().filter(|job| first.is_some() && job.first_job() == first);
        later.map(|job| job.id).collect()
    }

    /// The results of `job`, and of the jobs that its submitted script has opened after it.
    pub(crate) fn results_from(&self, job: &Job) -> Results {
        let first = job.first_job().unwrap_or(job.id);
        let is_later = |it: &&Job| {
            it.first_job() == Some(first) && it.spec.number_in_script > job.spec.number_in_script
        };
        let mut results = job.results();
        for (path, kind) in self.jobs().filter(is_later).flat_map(Job::results) {
            let known = results.entry(path).or_insert(kind);
            if matches!(known, ResultKind::Exempt | ResultKind::Rewritten(_)) {
                *known = kind;
            }
        }
        results
    }

    /// Whether `job` is kept for a script that will not be run again.
    pub(crate) fn has_outlived_its_script(&self, job: &Job) -> bool {
        let is_running = |first: &Job| {
            first.drivers.script == Some(ScriptState::Running)
                && (first.outcome().is_none() || first.drivers.is_held)
        };
        job.first_job().is_some_and(|first| !self.job(first).is_some_and(is_running))
    }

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

impl Job {
    /// The submitted job whose script has opened this one later, and may be run again.
    pub fn first_job(&self) -> Option<JobId> {
        self.spec.number_in_script.and(self.spec.submission.as_ref()).map(|it| it.0)
    }
}
