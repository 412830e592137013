//! Says in a sentence what a job waits for.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_protocol::client::{Outcome, Reply};
use stencil_protocol::words::list;
use stencil_protocol::worker::{Cause, ToWorker, Wait};
use stencil_protocol::{Assignment, JobId, RankId};

use super::waits::{describe, name_of};
use crate::leader::job::{Ranks, Topic};
use crate::leader::requests::Requests;
use crate::leader::{JobCoordinator, Output};
use crate::state::{Job, Phase};
use crate::{ConnId, State};

/// A commit usually takes milliseconds.
const LOG_STALL_MS: u64 = 1000;
const ASKED_MAX: usize = 2048;
const TIMEOUT_MS: u64 = 1000;

/// A question that has been put to the hindmost ranks.
struct Inquiry {
    job: JobId,
    until_ms: u64,
    silent: BTreeSet<RankId>,
    /// The wait that is nearest to the root of the delay.
    best: Option<(RankId, Wait)>,
    /// The MPI ranks that wait for no other, and their workers.
    residents: BTreeMap<PartitionId, RankId>,
}

impl Inquiry {
    fn sum_up(&self, job: &Job) -> String {
        match &self.best {
            _ if !self.silent.is_empty() => {
                let names = list(self.silent.iter().map(|&id| name_of(job, id)));
                format!("The job waits for {names}, which did not answer.")
            }
            _ if !self.residents.is_empty() => {
                let name = |(id, &on)| format!("rank {id} on worker {}", name_of(job, on));
                let names = list(self.residents.iter().map(name));
                format!("The job waits for what the program does outside MPI, in {names}.")
            }
            Some((rank, wait)) => {
                let (iteration, who) = (wait.iteration, describe(job, *rank, wait));
                format!("Furthest behind, in iteration {iteration}, is {who}.")
            }
            None => "The job is not held up: its workers have just finished a grant.".into(),
        }
    }
}

/// The inquiries under way, by the connection of the client that asked.
#[derive(Default)]
pub struct Inquiries(BTreeMap<ConnId, Inquiry>);

impl Inquiries {
    pub fn begin(
        &mut self,
        conn: ConnId,
        job: &Job,
        ranks: &mut Ranks,
        now_ms: u64,
        out: &mut Output,
    ) {
        let silent: BTreeSet<_> = ranks.hindmost(job).into_iter().take(ASKED_MAX).collect();
        silent
            .iter()
            .for_each(|&rank| ranks.tell(rank, ToWorker::Explain(job.assignment(rank)), out));
        let (until_ms, residents) = (now_ms + TIMEOUT_MS, BTreeMap::new());
        self.0.insert(conn, Inquiry { job: job.id, until_ms, silent, best: None, residents });
    }

    pub fn on_waits(&mut self, assignment: Assignment, waits: Vec<Wait>) {
        for inquiry in self.0.values_mut().filter(|each| each.job == assignment.job) {
            if inquiry.silent.remove(&assignment.rank) {
                let residents = waits.iter().filter(|wait| wait.cause == Cause::Resident);
                inquiry
                    .residents
                    .extend(residents.filter_map(|it| Some((it.partition?, assignment.rank))));
                let waits = waits.iter().map(|wait| (assignment.rank, wait.clone()));
                inquiry.best =
                    inquiry.best.take().into_iter().chain(waits).min_by_key(|w| w.1.urgency());
            }
        }
    }

    /// Answers the inquiries that all ranks have replied to, or that have run out of time.
    pub fn review(
        &mut self,
        state: &State,
        requests: &mut Requests,
        now_ms: u64,
        out: &mut Output,
    ) {
        let is_over = |_: &ConnId, it: &mut Inquiry| it.silent.is_empty() || now_ms >= it.until_ms;
        for (conn, inquiry) in self.0.extract_if(.., is_over) {
            let text = state.job(inquiry.job).map(|job| with_setbacks(job, inquiry.sum_up(job)));
            requests.answer(conn, Reply::Why(text.unwrap_or("The job has ended.".into())), out);
        }
    }
}

/// What a job waits for, if no worker need be asked.
pub fn own_reason(job: &Job, coordinator: &JobCoordinator, out: &Output) -> Option<String> {
    let JobCoordinator { driver, notices, ranks, cap, .. } = coordinator;
    let notice = [Topic::Machines, Topic::Workers, Topic::Record]
        .into_iter()
        .find_map(|topic| notices.get(topic));
    let clause = match job.outcome() {
        Some(Outcome::Finished) => "the job has finished".into(),
        Some(Outcome::Cancelled) => "the job was cancelled".into(),
        Some(Outcome::Failed(failure)) => format!("the job failed: {failure}"),
        None if out.stalled_ms() >= LOG_STALL_MS => format!(
            "the job waits for the controllers' log, which has committed nothing for {} s",
            out.stalled_ms() / 1000
        ),
        None if job.is_held_by_user() && !job.is_running() => {
            format!("the job is suspended until `stencil release {}`", job.spec.name)
        }
        None if job.allocation.stop.is_some() => {
            let trouble = job.checkpoints.why_not_saved().map(|why| format!("; {why}"));
            format!("the job releases its workers once it has saved{}", trouble.unwrap_or_default())
        }
        None if job.drivers.key.is_none() => "the job waits for its driver to start".into(),
        None if job.phase == Phase::Suspended => {
            "the job is suspended, since its driver is gone; run that again under the same \
                 name to carry on, or cancel the job to free its checkpoint"
                .into()
        }
        None if let Some(why) = driver.absence().explain(job) => why.into(),
        None if notice.is_some() => notice?.into(),
        None if !job.is_running() => "the job is queued for workers".into(),
        None if job.unadmitted().is_some() => {
            "the job has declared more state than its workers may hold, and waits for more".into()
        }
        None if !ranks.absent().is_empty() => {
            let names = list(ranks.absent().keys().map(|&id| name_of(job, id)));
            format!("the job waits for {names} to reconnect, and otherwise will roll back")
        }
        None if ranks.fault().is_some() => "the job is about to roll back".into(),
        None if let Some(why) = cap.why_held(job) => why,
        None if !job.run.batches.is_empty() => return None,
        None if driver.conn().is_some() => {
            format!("the job waits for its driver, in iteration {}", job.committed.iteration)
        }
        None => {
            "the job's driver is gone; run it again under the same name, or cancel the job".into()
        }
    };
    Some(with_setbacks(job, sentence(&clause)))
}

/// Adds repeated rollbacks, which one moment does not show.
fn with_setbacks(job: &Job, now: String) -> String {
    job.setbacks().into_iter().fold(now, |text, clause| format!("{text} {}", sentence(&clause)))
}

/// Every clause begins with "the".
fn sentence(clause: &str) -> String {
    format!("T{}.", &clause[1..])
}
