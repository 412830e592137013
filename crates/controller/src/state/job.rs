//! One job, from its opening to its end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stencil_checkpoint::Manifest;
use stencil_model::Failure;
use stencil_placement::Placement;
use stencil_protocol::client::{JobSpec, Outcome};
use stencil_protocol::node::Driver;
use stencil_protocol::status::{EventKind, JobState, JobStatus, ScriptState, Traffic};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::*;

use super::allocation::Allocation;
use super::blame::Blame;
use super::checkpoints::CheckpointPosition;
use super::driver::DriverRecord;
use super::events::Events;
use super::exports::Exports;
use super::history::{History, Mark};
use super::orders::Run;
use super::record::Record;
use super::{Applying, AttemptOp, Effect, Footprint, JobOp};

/// A job. Its methods are spread over this module's siblings, by topic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub id: JobId,
    pub spec: JobSpec,
    pub driver: Option<DriverRecord>,
    pub submitted: Option<Submitted>,
    pub history: History,
    /// The furthest that any attempt has committed. It is what clients see.
    pub committed: Mark,
    pub events: Events,
    /// Whether it has left the queue.
    pub started: bool,
    /// When it did.
    pub started_ms: u64,
    /// The least round trip between two typical machines of those on which it started.
    pub round_trip_us: u32,
    /// Whether it holds no workers and asks for none, until it is woken.
    pub is_suspended: bool,
    /// What it had declared when its workers were last found to have room.
    pub(super) admitted: Footprint,
    pub allocation: Allocation,
    pub placement: Placement,
    pub attempt: Attempt,
    pub run: Run,
    pub manifest: Manifest,
    /// The checkpoint to which the job rolls back. The history begins there, or else at the start.
    pub saved: Option<CheckpointPosition>,
    /// Why the last checkpoint failed, or none can begin, if none was saved since.
    pub not_saved: Option<String>,
    /// The first and the last page of its record that are lost. No checkpoint is reported as saved
    /// while there are any. Rollbacks need no record, so the job goes on.
    pub lost_pages: Option<RangeInclusive<u64>>,
    /// When the next checkpoint is due and why, as of the last one saved.
    pub policy: String,
    pub exports: Exports,
    /// It needs one of these to resume.
    pub waiting: Vec<MachineName>,
    /// The machines on which its kernels would give other bits than on the driver's, and why.
    pub unlike: BTreeMap<MachineName, Failure>,
    /// How it ran its blocks. The leader fills in the rest.
    pub traffic: Traffic,
    /// When the core-time in `traffic` was logged.
    pub accounted_ms: u64,
    pub outcome: Option<Outcome>,
    pub(super) blame: Blame,
    /// The furthest that any attempt has sequenced.
    pub(super) sequenced_max: Mark,
    /// The status as the job ended.
    last_status: Option<Box<JobStatus>>,
}

/// A driver that the cluster runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submitted {
    pub driver: Driver,
    pub host: Option<MachineName>,
    /// `None` unless the job's latest driver is this one.
    pub script: Option<ScriptState>,
}

impl Job {
    pub(super) fn new(id: JobId, spec: JobSpec, time_ms: u64) -> Self {
        let record = Record::new(spec.record_page_bytes, 0, &[]);
        Self {
            id,
            spec,
            driver: None,
            submitted: None,
            history: History::starting_at(Default::default(), record),
            committed: Mark::default(),
            events: Events::default(),
            started: false,
            started_ms: time_ms,
            round_trip_us: 0,
            is_suspended: false,
            admitted: Footprint::default(),
            allocation: Allocation::default(),
            placement: Placement::default(),
            attempt: Attempt::default(),
            run: Run::default(),
            manifest: Manifest::new(id, time_ms),
            saved: None,
            not_saved: None,
            lost_pages: None,
            policy: String::new(),
            exports: Exports::default(),
            waiting: Vec::new(),
            unlike: BTreeMap::new(),
            traffic: Traffic::default(),
            accounted_ms: 0,
            outcome: None,
            blame: Blame::default(),
            sequenced_max: Mark::default(),
            last_status: None,
        }
    }

    pub fn assignment(&self, rank: RankId) -> Assignment {
        Assignment { job: self.id, attempt: self.attempt, rank }
    }

    /// The machine that is to run the job's driver, if the cluster runs that.
    pub fn driver_host(&self) -> Option<&MachineName> {
        self.submitted.as_ref()?.host.as_ref()
    }

    pub fn is_running(&self) -> bool {
        self.started && self.outcome.is_none()
    }

    pub fn status(&self) -> JobStatus {
        let script = self.submitted.as_ref().and_then(|submitted| submitted.script.clone());
        if let Some(status) = &self.last_status {
            return JobStatus { script, ..(**status).clone() };
        }
        let state = match &self.outcome {
            Some(outcome) => JobState::Ended(outcome.clone()),
            None if self.is_suspended => JobState::Suspended,
            None if !self.started => JobState::Queued,
            None if self.waiting.is_empty() => JobState::Running,
            None => JobState::WaitingForMachines(self.waiting.clone()),
        };
        let held = |id| match self.placement.contains(id) {
            true => self.placement.partitions(id).len() as u64,
            false => 0,
        };
        let saved = self.reported_checkpoint();
        JobStatus {
            id: self.id,
            name: self.spec.name.clone(),
            state,
            iteration: self.committed.iteration,
            iterations: self.spec.iterations,
            partitions: self.history.head_structure.partitions().len() as u64,
            workers: self
                .allocation
                .iter()
                .map(|(id, m)| (m.info.name.clone(), held(id)))
                .collect(),
            spares: self.allocation.spares().len() as u32,
            attempt: self.attempt,
            epoch: self.placement.epoch(),
            checkpoint: saved.map(|cut| cut.mark.iteration),
            unsaved_since_ms: saved.map_or(self.started_ms, |cut| cut.began_ms),
            checkpoint_policy: self.why_not_saved().unwrap_or(&self.policy).into(),
            traffic: self.traffic,
            script,
        }
    }

    pub(super) fn apply(&mut self, op: JobOp, cx: &mut Applying) {
        match op {
            JobOp::Issue { key, first, statements } => self.issue(key, first, statements, cx),
            JobOp::Start { workers, spares, round_trip_us } => {
                self.start(workers, spares, round_trip_us, cx)
            }
            JobOp::Reserve(spares) => self.allocation.reserve(spares),
            JobOp::Suspend { reason } => self.suspend(reason, cx),
            JobOp::Wake => self.is_suspended = false,
            JobOp::Fail(failure) => self.fail(failure, cx),
            JobOp::Crashed(places, how) => self.count_crash(places, how, cx),
            JobOp::AvoidMachine { machine, failure } => drop(self.unlike.insert(machine, failure)),
            JobOp::HostDriver(machine) => {
                self.submitted.iter_mut().for_each(|s| s.host = Some(machine.clone()));
            }
            JobOp::Wait(machines) => {
                if !machines.is_empty() && machines != self.waiting {
                    self.note(EventKind::Waiting { machines: machines.clone() }, cx);
                }
                self.waiting = machines;
            }
            JobOp::NotSaved(checkpoint, reason) => self.give_up_checkpoint(checkpoint, reason, cx),
            JobOp::Repaired(holders) => self.manifest.add_holders(&holders),
            JobOp::Account(time) => {
                (self.traffic.core_time, self.accounted_ms) = (*time, cx.time_ms)
            }
            JobOp::Exported(exported) => self.end_export(exported, cx),
            JobOp::ExportDue => self.want_periodic_export(cx),
            JobOp::Imported => self.end_import(cx),
            JobOp::PagesStored(end) => self.history.record.drop_pages(end),
            JobOp::PageSupplied(number, page) => self.history.record.supply(number, page),
            JobOp::PagesLost(pages) => self.set_lost_pages(pages, cx),
        }
    }

    pub(super) fn apply_to_attempt(&mut self, op: AttemptOp, cx: &mut Applying) {
        match op {
            AttemptOp::Commit { position: until, values, horizon } => {
                self.commit(until, &values, horizon, cx)
            }
            AttemptOp::Fetch(key, fetch) => self.want_fetch(key, fetch, cx),
            AttemptOp::Patch(patch) => drop(self.apply_patch(*patch, cx)),
            AttemptOp::StartAgain(patch) => self.start_again(*patch, cx),
            AttemptOp::Checkpoint(copysets, deadline_ms, is_whole) => {
                self.checkpoint(&copysets, deadline_ms, is_whole, cx)
            }
            AttemptOp::Acknowledge(acknowledgement) => self.acknowledge(*acknowledgement, cx),
            AttemptOp::Rollback(rollback) => self.roll_back(*rollback, cx),
            AttemptOp::Hung(iteration, reason) => {
                self.events.push(cx.time_ms, iteration, EventKind::Hung { reason })
            }
            AttemptOp::OutOfMemory { reason } => self.count_memory_kill(&reason, cx),
        }
    }

    /// Records an event at the committed iteration.
    pub(super) fn note(&mut self, kind: EventKind, cx: &Applying) {
        self.events.push(cx.time_ms, self.committed.iteration, kind);
    }

    pub(super) fn fail(&mut self, failure: Failure, cx: &Applying) {
        self.end(Outcome::Failed(failure), cx);
    }

    pub(super) fn end(&mut self, outcome: Outcome, cx: &Applying) {
        if self.outcome.is_some() {
            return;
        }
        if !self.keeps_checkpoint_after(&outcome) {
            self.give_up_export("the job ended first", cx);
        }
        let kind = match &outcome {
            Outcome::Finished => EventKind::Finished,
            Outcome::Failed(failure) => EventKind::Failed { reason: failure.to_string() },
            Outcome::Cancelled => EventKind::Failed { reason: "it was cancelled".into() },
        };
        self.note(kind, cx);
        self.outcome = Some(outcome);
    }

    /// Says that `worker` has left the job.
    pub(super) fn release(&self, worker: WorkerInfo, assignment: Assignment) -> Effect {
        let ran_native_code = self.history.head_structure.schema().has_native_kernels();
        Effect::Released { worker, assignment, ran_native_code }
    }

    /// Releases the workers of an ended job, and drops all that nobody will ask for.
    pub(super) fn retire(self, cx: &mut Applying) -> Self {
        let released =
            self.allocation.iter().map(|(id, m)| self.release(m.info.clone(), self.assignment(id)));
        cx.effects.extend(released);
        let host = self.submitted.as_ref().map(|submitted| Submitted {
            driver: Driver { files: Vec::new(), command: Vec::new() },
            host: submitted.host.clone(),
            script: submitted.script.clone(),
        });
        let keeps_record = self.outcome == Some(Outcome::Finished) && self.is_driver_catching_up();
        Self {
            last_status: Some(Box::new(self.status())),
            submitted: host,
            driver: self.driver,
            history: self.history.retire(keeps_record),
            manifest: self.manifest.retire(),
            committed: self.committed,
            events: self.events,
            allocation: self.allocation.retire(),
            not_saved: self.not_saved,
            traffic: self.traffic,
            outcome: self.outcome,
            ..Self::new(self.id, self.spec, self.started_ms)
        }
    }
}
