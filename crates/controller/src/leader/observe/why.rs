//! Says in a sentence what a job waits for.

use std::collections::BTreeSet;

use stencil_protocol::client::{Outcome, Reply};
use stencil_protocol::worker::{Cause, ToWorker, Wait};
use stencil_protocol::{Assignment, JobId, RankId};

use crate::leader::job::notices::Topic;
use crate::leader::{JobCoordinator, Leader, Scene, list};
use crate::state::Job;
use crate::{ConnId, State};

/// A commit usually takes milliseconds.
const LOG_STALL_MS: u64 = 1000;
const ASKED_MAX: usize = 2048;
const TIMEOUT_MS: u64 = 1000;

/// A question that has been put to the hindmost ranks.
pub struct Inquiry {
    job: JobId,
    until_ms: u64,
    silent: BTreeSet<RankId>,
    /// The wait that is nearest to the root of the delay.
    best: Option<(RankId, Wait)>,
}

impl Inquiry {
    fn sum_up(&self, job: &Job) -> String {
        match &self.best {
            _ if !self.silent.is_empty() => {
                let names = list(self.silent.iter().map(|&id| name_of(job, id)));
                format!("The job waits for {names}, which did not answer.")
            }
            Some((rank, wait)) => {
                let (iteration, who) = (wait.iteration, describe(job, *rank, wait));
                format!("Furthest behind, in iteration {iteration}, is {who}.")
            }
            None => "The job is not held up: its workers have just finished a grant.".into(),
        }
    }
}

impl Leader {
    pub fn inquire(&mut self, state: &State, conn: ConnId, job: &Job) {
        let asked = self.coordinate(state, job.id, |job, scene| match job.own_reason(scene) {
            Some(reason) => Err(reason),
            None => Ok(job.ask_hindmost(scene)),
        });
        match asked.unwrap_or(Ok(BTreeSet::new())) {
            Err(reason) => self.answer(conn, Reply::Why(with_setbacks(job, reason))),
            Ok(silent) => {
                let until_ms = self.now_ms() + TIMEOUT_MS;
                self.requests
                    .inquiries
                    .insert(conn, Inquiry { job: job.id, until_ms, silent, best: None });
            }
        }
    }

    pub fn on_waits(&mut self, assignment: Assignment, waits: Vec<Wait>) {
        for inquiry in
            self.requests.inquiries.values_mut().filter(|each| each.job == assignment.job)
        {
            if inquiry.silent.remove(&assignment.rank) {
                let waits = waits.iter().map(|wait| (assignment.rank, wait.clone()));
                inquiry.best =
                    inquiry.best.take().into_iter().chain(waits).min_by_key(|w| urgency(&w.1));
            }
        }
    }

    pub fn answer_inquiries(&mut self, state: &State) {
        let now = self.now_ms();
        let is_over =
            |_: &ConnId, each: &mut Inquiry| each.silent.is_empty() || now >= each.until_ms;
        for (conn, inquiry) in self.requests.inquiries.extract_if(.., is_over).collect::<Vec<_>>() {
            let text = state.job(inquiry.job).map(|job| with_setbacks(job, inquiry.sum_up(job)));
            self.answer(conn, Reply::Why(text.unwrap_or_else(|| "The job has ended.".into())));
        }
    }
}

impl JobCoordinator {
    /// The reason, if no worker need be asked.
    fn own_reason(&self, scene: &Scene) -> Option<String> {
        let (job, absent) = (scene.job, &self.view.assignments.absent);
        let notice = [Topic::Machines, Topic::Workers, Topic::Record]
            .into_iter()
            .find_map(|topic| self.notices.get(topic));
        let clause = match &job.outcome {
            Some(Outcome::Finished) => "the job has finished".into(),
            Some(Outcome::Cancelled) => "the job was cancelled".into(),
            Some(Outcome::Failed(failure)) => format!("the job failed: {failure}"),
            None if scene.out.stalled_ms() >= LOG_STALL_MS => format!(
                "the job waits for the controllers' log, which has committed nothing for {} s",
                scene.out.stalled_ms() / 1000
            ),
            None if job.driver.is_none() => "the job waits for its driver to start".into(),
            None if job.is_suspended => {
                "the job is suspended, since its driver is gone; run that again under the same \
                 name to carry on, or cancel the job to free its checkpoint"
                    .into()
            }
            None if let Some(why) = self.driver_absence.explain(job) => why.into(),
            None if notice.is_some() => notice?.into(),
            None if !job.started => "the job is queued for workers".into(),
            None if job.unadmitted().is_some() => {
                "the job has declared more state than its workers may hold, and waits for more"
                    .into()
            }
            None if !absent.is_empty() => {
                let names = list(absent.keys().map(|&id| name_of(job, id)));
                format!("the job waits for {names} to reconnect, and otherwise will roll back")
            }
            None if self.view.fault_set.is_raised() => "the job is about to roll back".into(),
            None if self.checkpoints.is_holding() => self.checkpoints.why_held(job)?,
            None if !job.run.batches.is_empty() => return None,
            None if self.driver.is_some() => {
                format!("the job waits for its driver, in iteration {}", job.committed.iteration)
            }
            None => "the job's driver is gone; run it again under the same name, or cancel the job"
                .into(),
        };
        Some(sentence(&clause))
    }

    fn ask_hindmost(&mut self, scene: &mut Scene) -> BTreeSet<RankId> {
        let (job, assignments) = (scene.job, &self.view.assignments.all);
        let lowest = self.view.watermark.lowest();
        let Some(batch) = lowest.and_then(|from| job.run.batches_after(from).next()) else {
            return BTreeSet::new();
        };
        let owes =
            |id| assignments.get(&id).is_some_and(|assignment| assignment.done < batch.until);
        let hindmost =
            job.allocation.iter().filter(|(id, rank)| batch.concerns(*id, rank) && owes(*id));
        let hindmost: BTreeSet<_> = hindmost.map(|(id, _)| id).take(ASKED_MAX).collect();
        for &rank in &hindmost {
            self.tell_rank(scene, rank, ToWorker::Explain(job.assignment(rank)));
        }
        hindmost
    }
}

/// Adds repeated rollbacks, which one moment does not show.
fn with_setbacks(job: &Job, now: String) -> String {
    job.setbacks().into_iter().fold(now, |text, clause| format!("{text} {}", sentence(&clause)))
}

/// Every clause begins with "the".
fn sentence(clause: &str) -> String {
    format!("T{}.", &clause[1..])
}

/// The lowest is nearest to the root of a delay. At one tick, what is running or queued holds up
/// what waits for it.
pub fn urgency(wait: &Wait) -> impl Ord + use<> {
    let cause = match wait.cause {
        Cause::Running | Cause::Restore => 0,
        Cause::Core | Cause::Move(_) => 1,
        _ => 2,
    };
    (wait.cause == Cause::Grant, wait.tick, cause)
}

pub fn name_of(job: &Job, rank: RankId) -> String {
    job.allocation.get(rank).map_or("a former worker".into(), |rank| rank.info.name.to_string())
}

pub fn describe(job: &Job, rank: RankId, wait: &Wait) -> String {
    let name = |rank: &RankId| name_of(job, *rank);
    let who = match wait.partition {
        Some(partition) => format!("partition {partition} on worker {}", name(&rank)),
        None => format!("worker {}", name(&rank)),
    };
    let kernel = wait.kernel.as_ref().map_or("a kernel".into(), |kernel| format!("`{kernel}`"));
    let what = match &wait.cause {
        Cause::Running => format!("is running {kernel}"),
        Cause::Core => format!("waits for a core to run {kernel}"),
        Cause::Halo { field, partition: from, rank: on } => {
            format!("waits for a halo of `{field}` from partition {from} on worker {}", name(on))
        }
        Cause::Value => format!("waits for a reduced value to run {kernel}"),
        Cause::Reduction(on) => format!("waits for worker {} in a reduction", name(on)),
        Cause::Move(from) => format!("waits for its data to move from worker {}", name(from)),
        Cause::Restore => "is being restored from the checkpoint".into(),
        Cause::Grant => "waits for the controller's next grant".into(),
    };
    format!("{who}, which {what}")
}
