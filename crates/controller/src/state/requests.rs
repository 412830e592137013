//! Applies clients' requests.

use stencil_protocol::JobId;
use stencil_protocol::client::{
    Claim, JobSpec, Origin, Outcome, Receipt, Refusal, Request, RequestDigest, RetryKey,
};
use stencil_protocol::node::Driver;

use super::{Answer, Applying, Ask, Effect, Exclusion, Job, State};

const LIVE_JOBS_MAX: usize = 4096;
const NAME_BYTES_MAX: usize = 200;

impl State {
    /// How the request with this key was answered, if it was.
    pub(crate) fn answer(&self, key: RetryKey, digest: RequestDigest) -> Option<Answer> {
        self.keys.get(key, digest)
    }

    /// The job of the submission that was accepted under this key, unless either is forgotten.
    pub(crate) fn submitted_under(&self, key: RetryKey) -> Option<&Job> {
        self.job(self.keys.job(key)?)
    }

    /// The job that a driver has opened, if it is still that driver's. It may have ended.
    pub(crate) fn claimed(&self, claim: &Claim) -> Result<&Job, Refusal> {
        match self.job(claim.job) {
            Some(job) if job.is_driven_by(claim.driver) => Ok(job),
            Some(_) => Err(Refusal::Replaced(claim.name.clone())),
            None => Err(Refusal::Ended(claim.name.clone())),
        }
    }

    /// What has come of the export or the resume that was accepted under this key, if that is known.
    pub(crate) fn receipt(&self, key: RetryKey) -> Option<Receipt> {
        self.shelf.iter().chain(self.jobs()).find_map(|job| job.exports.receipt(key)).cloned()
    }

    /// The live job of this name.
    pub(crate) fn live_job(&self, name: &str) -> Result<&Job, Refusal> {
        match self.named(name) {
            None => Err(Refusal::UnknownJob(name.into())),
            Some(job) if job.outcome().is_some() => Err(Refusal::Ended(name.into())),
            Some(job) => Ok(job),
        }
    }

    pub(super) fn ask(
        &mut self,
        key: RetryKey,
        digest: RequestDigest,
        ask: Ask,
        cx: &mut Applying,
    ) {
        if self.answer(key, digest).is_none()
            && let Some(answer) = self.judge(key, ask, cx).transpose()
        {
            self.keys.insert(key, digest, answer.unwrap_or_else(Answer::Refused));
        }
        cx.effects.push(Effect::Settled(key));
    }

    /// `None` means that the leader's plan was stale, and nothing happened.
    fn judge(
        &mut self,
        key: RetryKey,
        ask: Ask,
        cx: &mut Applying,
    ) -> Result<Option<Answer>, Refusal> {
        let request = match ask {
            Ask::Request(request) => request,
            Ask::Begin(request) => self.tell_of_failure(&request).map(|()| request)?,
            Ask::Refuse(refusal) => return Err(refusal),
            Ask::Move { job: id, attempt, patch } => {
                let mut moved = false;
                self.change_job(id, cx, |job, cx| {
                    moved = job.attempt == attempt && job.apply_patch(patch, cx);
                });
                return Ok(moved.then_some(Answer::Accepted));
            }
        };
        match request {
            Request::Open(_, spec) => {
                check_spec(&spec)?;
                self.check_submission(&spec)?;
                if let Some(job) =
                    spec.submission.as_ref().and_then(|it| self.held_for_script(it.0))
                {
                    job.open(key, spec, cx);
                    return Ok(Some(Answer::Opened(job.id)));
                }
                let id = match self.live_job(&spec.name) {
                    Ok(job) => job.check_place_in_script(&spec).map(|()| job.id)?,
                    Err(_) => self.create(Job::new(self.next_job, spec.clone(), cx))?,
                };
                self.change_job(id, cx, |job, cx| job.open(key, spec, cx));
                return Ok(Some(Answer::Opened(id)));
            }
            Request::Submit { spec, driver, .. } => {
                check_spec(&spec)?;
                let id = match self.live_job(&spec.name) {
                    Ok(job) if job.awaits_first_driver() => job.id,
                    Ok(_) => return Err(Refusal::NameTaken(spec.name)),
                    Err(_) => self.create(Job::new(self.next_job, spec.clone(), cx))?,
                };
                self.change_job(id, cx, |job, _| job.submit(spec, driver));
                return Ok(Some(Answer::Opened(id)));
            }
            Request::Cancel(_, name) => match self.live_job(&name).map(|job| job.id) {
                Ok(id) => self.change_job(id, cx, |job, cx| job.end(Outcome::Cancelled, cx)),
                Err(_) if self.discard_shelved(&name, cx) => {
                    self.named(&name).map(|job| job.id).inspect(|&id| self.note_failure_heard(id));
                }
                Err(refusal) => return Err(refusal),
            },
            Request::CancelOwn(_, claim, keeps_checkpoint) => {
                if self.claimed(&claim)?.outcome().is_some() {
                    return Err(Refusal::Ended(claim.name));
                }
                self.change_job(claim.job, cx, |job, cx| job.interrupt(keeps_checkpoint, cx));
            }
            Request::HeardFailure { job, is_driver, .. } => self.on_failure_heard(job, is_driver),
            Request::Update { name, update, .. } => {
                self.try_change_job(self.live_job(&name)?.id, cx, |job, _| job.update(update))?
            }
            Request::Retry(_, name) => self.retry(name, cx)?,
            Request::Drain { machine, drained: true, .. } => {
                drop(self.excluded.insert(machine, Exclusion::Drained))
            }
            Request::Drain { machine, .. } => drop(self.excluded.remove(&machine)),
            Request::Export { name, folder, how: when, umask, .. } => {
                let live = || self.live_job(&name).map_err(|it| self.name_kept_job(&name, it));
                let id = self.shelved_as(&name).map_or_else(|| live().map(|job| job.id), Ok)?;
                self.try_change_job(id, cx, |job, cx| {
                    job.want_export(key, folder, when, umask, cx)
                })?;
            }
            Request::Resume { spec, origin, driver, .. } => {
                check_spec(&spec)?;
                return Ok(Some(Answer::Opened(self.resume(key, spec, *origin, driver, cx)?)));
            }
            _ => {} // A leader logs no other kind.
        }
        Ok(Some(Answer::Accepted))
    }

    /// Makes a change that may be refused, to a job that is live or shelved.
    fn try_change_job(
        &mut self,
        id: JobId,
        cx: &mut Applying,
        change: impl FnOnce(&mut Job, &mut Applying) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let mut outcome = Ok(());
        match self.shelved(id) {
            Some(_) => self.change_shelved(id, |job| outcome = change(job, cx)),
            None => self.change_job(id, cx, |job, cx| outcome = change(job, cx)),
        }
        outcome
    }

    /// Makes a job that waits for its driver, which will have the workers load the export.
    fn resume(
        &mut self,
        key: RetryKey,
        spec: JobSpec,
        origin: Origin,
        driver: Option<Driver>,
        cx: &mut Applying,
    ) -> Result<JobId, Refusal> {
        let id = match self.live_job(&spec.name) {
            Err(_) => self.create(Job::resumed(self.next_job, spec.clone(), origin, cx)?)?,
            // A driver that is run again asks again, and just carries on.
            Ok(job) if job.exports.is_resumed_from(&origin) => match driver {
                Some(_) if !job.awaits_first_driver() => return Err(Refusal::NameTaken(spec.name)),
                _ => job.id,
            },
            Ok(job) => {
                let Some(earlier) = &job.exports.origin else {
                    return Err(Refusal::NameTaken(spec.name));
                };
                return Err(Refusal::Invalid(format!(
                    "a job called `{}` has not ended, and began from {}. To begin from {}, cancel \
                     it or pick another name. To carry on with it, run its driver under its name, \
                     without --resume-from",
                    spec.name, earlier.folder, origin.folder
                )));
            }
        };
        self.change_job(id, cx, |job, _| {
            job.accept_resume(key);
            if let Some(driver) = driver {
                job.submit(spec, driver);
            }
        });
        Ok(id)
    }

    /// A submitted driver may be slow to start, or be started by a deposed leader. It must not
    /// begin its job anew, or take it from its successor.
    fn check_submission(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let Some((id, machine)) = &spec.submission else { return Ok(()) };
        let is_open = |job: &&Job| {
            job.outcome().is_none() || (job.can_repeat_script() && job.spec.name == spec.name)
        };
        let job = self.job(*id).filter(is_open).ok_or_else(|| Refusal::Ended(spec.name.clone()))?;
        let is_host = job.drivers.host.as_ref() == Some(machine);
        if is_host { Ok(()) } else { Err(Refusal::Replaced(spec.name.clone())) }
    }

    /// Adds a job that has the next id.
    fn create(&mut self, job: Job) -> Result<JobId, Refusal> {
        if self.live.len() + self.shelf.len() >= LIVE_JOBS_MAX {
            let why = format!(
                "{LIVE_JOBS_MAX} jobs are live already, or have failed and keep a checkpoint; \
                 wait for some, or cancel them"
            );
            return Err(Refusal::Invalid(why));
        }
        if job.spec.is_rerun && self.named(&job.spec.name).is_some() {
            return Err(Refusal::Ended(job.spec.name.clone()));
        }
        let id = self.next_job;
        self.next_job = id.next();
        self.live.insert(id, job);
        Ok(id)
    }
}

fn check_spec(spec: &JobSpec) -> Result<(), Refusal> {
    let why = if !(1..=NAME_BYTES_MAX).contains(&spec.name.len()) {
        format!("give the job a name of 1 to {NAME_BYTES_MAX} bytes")
    } else if spec.workers == Some(0) {
        "a job needs at least one worker; ask for one or more, or for all".into()
    } else {
        return Ok(());
    };
    Err(Refusal::Invalid(why))
}
