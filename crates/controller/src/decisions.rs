//! Writes each of the cluster's decisions to the controller's log file, with its reason.
//!
//! A decision takes effect only as a command in the replicated log, and every command is applied
//! through [`DecisionLog::apply`]. So no decision can go unlogged, and every controller's file
//! tells the same story. Most lines are read from what the command changed, which leaves out
//! commands that turned out to be stale.

use std::collections::BTreeMap;

use stencil_model::Iteration;
use stencil_protocol::status::{Event, EventKind};
use stencil_protocol::words::list;
use stencil_protocol::{CheckpointId, JobId, MachineName, words};

use crate::state::{Applying, Ask, AttemptOp, Exclusion, Job, JobOp, Op, Quarantine};
use crate::{Command, Now, State};

/// Applies commands, and logs what they decide.
#[derive(Default)]
pub(crate) struct DecisionLog {
    /// When this process started. Older commands are replayed from disk, and were logged before.
    started_ms: Option<u64>,
}

impl DecisionLog {
    pub fn on_tick(&mut self, now: Now) {
        self.started_ms.get_or_insert(now.wall_ms);
    }

    pub fn apply(&self, state: &mut State, command: Command, is_leading: bool) -> Applying {
        let is_news = is_leading || self.started_ms <= Some(command.time_ms);
        if !is_news || !tracing::enabled!(tracing::Level::INFO) {
            return state.apply(command);
        }
        log_command(state, &command.op);
        let before = Before::of(state, &command.op);
        let applied = state.apply(command);
        before.log_changes(state, applied.job);
        applied
    }
}

/// The parts of the state that show what a command decided.
struct Before {
    /// The index of the next event, for each job that the command may concern.
    next_events: BTreeMap<JobId, u64>,
    /// `None` if the command cannot change them.
    excluded: Option<BTreeMap<MachineName, Exclusion>>,
    /// The reason, if the command ends a quarantine.
    readmission: Option<String>,
    /// The provisional checkpoint of the command's job, if it has one.
    provisional: Option<(CheckpointId, Iteration)>,
}

fn provisional(job: &Job) -> Option<(CheckpointId, Iteration)> {
    let cut = job.checkpoints.saved.as_ref().filter(|cut| cut.is_provisional)?;
    Some((cut.id, cut.mark.iteration))
}

impl Before {
    fn of(state: &State, op: &Op) -> Self {
        let next_event = |job: &Job| (job.id, job.events.next());
        match op {
            Op::Job(id, _) | Op::Attempt { job: id, .. } => Self {
                next_events: state.job(*id).map(next_event).into_iter().collect(),
                excluded: None,
                readmission: None,
                provisional: state.job(*id).and_then(provisional),
            },
            _ => Self {
                next_events: state.jobs().map(next_event).collect(),
                excluded: Some(state.excluded.clone()),
                readmission: match op {
                    Op::Readmit { reason, .. } => Some(reason.clone()),
                    Op::Leaving(_) => Some("the node that was stopping has ended".into()),
                    _ => None,
                },
                provisional: None,
            },
        }
    }

    fn log_changes(self, state: &State, job: Option<JobId>) {
        if let Some(job) = job.and_then(|id| state.job(id)) {
            let first = self.next_events.get(&job.id).copied().unwrap_or(0);
            job.events.since(first).iter().for_each(|event| log_event(job, event));
            let is_new = |it: &_| self.excluded.is_none() && self.provisional != Some(*it);
            if let Some((_, Iteration(iteration))) = provisional(job).filter(is_new) {
                let (job, text) = (&job.spec.name, "rollbacks now go to a provisional checkpoint");
                tracing::info!(decision = "provisional", job, iteration, "job `{job}`: {text}");
            }
        }
        let Some(excluded) = self.excluded else { return };
        for machine in excluded.keys().filter(|machine| !state.excluded.contains_key(machine)) {
            let reason = self.readmission.as_deref().unwrap_or("an operator asked for it");
            let text = format!("{machine} may have work again, since {reason}");
            tracing::info!(decision = "readmission", %machine, "{text}");
        }
        for (machine, exclusion) in state.excluded.iter().filter(|e| excluded.get(e.0) != Some(e.1))
        {
            let (decision, text) = match exclusion {
                Exclusion::Drained => ("drain", "drained, since an operator asked for it".into()),
                Exclusion::Leaving => ("drain", "drained, since its node was told to stop".into()),
                Exclusion::Quarantined(Quarantine { reason, .. }) => {
                    ("quarantine", format!("quarantined, since {reason}"))
                }
            };
            tracing::info!(decision, %machine, "{machine} is {text}");
        }
    }
}

fn log_event(job: &Job, Event { iteration, kind, .. }: &Event) {
    let (name, mut text) = (&job.spec.name, words::event(kind));
    let decision = match kind {
        EventKind::Committed => return,
        EventKind::Started { .. } => {
            text += &format!(": {}", list(job.allocation.iter().map(|(_, rank)| &rank.info.name)));
            "allocation"
        }
        EventKind::Resumed { reason, .. } => {
            text = format!("rolled back to iteration {iteration}, since {reason}");
            "rollback"
        }
        EventKind::Failed { .. } => {
            // An error may quote a password, and this file is not encrypted.
            text = "failed; `stencil events` has the error".into();
            "job"
        }
        EventKind::Suspended { .. } => "allocation",
        EventKind::Patched { .. } => "patch",
        EventKind::CheckpointSaved { .. } | EventKind::CheckpointFailed { .. } => "checkpoint",
        _ => "job",
    };
    tracing::info!(decision, job = name, iteration = iteration.0, "job `{name}`: {text}");
}

/// Logs the decisions that leave no event behind.
fn log_command(state: &State, op: &Op) {
    let (id, decision, text) = match op {
        Op::Lead(term) => {
            let text = "a new leader has taken over the jobs";
            return tracing::info!(decision = "leadership", term = term.0, "{text}");
        }
        Op::Ask(.., ask) => {
            if let Ask::Refuse(refusal) = &**ask {
                tracing::info!(decision = "refusal", "a request is refused: {refusal}");
            }
            return;
        }
        Op::Job(id, JobOp::Reserve(spares)) => {
            let names = list(spares.iter().map(|worker| &worker.name));
            (id, "allocation", format!("its spares changed, and are now [{names}]"))
        }
        Op::Job(id, JobOp::HostDriver(machine)) => {
            (id, "allocation", format!("its driver is not running, so it starts on {machine}"))
        }
        Op::Job(id, JobOp::Crashed(places, how)) => {
            (id, "blame", format!("a worker ended ({how}) in {}", list(places)))
        }
        Op::Job(id, JobOp::Repaired(copies)) => {
            (id, "repair", format!("rebuilt {} lost copies of its checkpoint", copies.len()))
        }
        Op::Attempt { job: id, op: AttemptOp::Checkpoint { pauses, .. }, .. } => {
            let how = if *pauses { "in a pause" } else { "beside the job" };
            (id, "checkpoint", format!("a checkpoint is due, and begins {how}"))
        }
        Op::Attempt { job: id, op: AttemptOp::Recall(_), .. } => {
            (id, "recall", "a lease ran out, so the blocks not yet begun are taken back".into())
        }
        _ => return,
    };
    if let Some(name) = state.live.get(id).map(|job| &job.spec.name) {
        tracing::info!(decision, job = name, "job `{name}`: {text}");
    }
}
