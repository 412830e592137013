//! One job, from its opening to its end: its parts, and the changes that concern several of them.
//!
//! Only this module and those in it change a job. `statements` takes what drivers issue, `attempt`
//! turns that into orders for the ranks, and `exports` cuts exports.

mod attempt;
mod exports;
mod refuge;
mod statements;
mod updates;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stencil_model::{Debugging, Failure, KernelId, Layout, Structure};
use stencil_placement::{Footprint, Placement};
use stencil_protocol::client::{InputFiles, JobSpec, Outcome, Receipt};
use stencil_protocol::status::{EventKind, JobState, JobStatus, ScriptState, Traffic};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::attempt::Run;
pub(crate) use self::attempt::{Batch, HISTORY_BYTES_MAX};
use super::parts::allocation::Allocation;
use super::parts::blame::Blame;
use super::parts::checkpoints::Checkpoints;
use super::parts::drivers::Drivers;
use super::parts::events::Events;
use super::parts::exports::Exports;
use super::parts::files::Files;
use super::parts::history::{History, Mark};
use super::parts::record::Record;
use super::{Applying, AttemptOp, JobOp, Rollback, TaskTimes};

/// The size of the random jumps in the ids of packs. Their 62 bits have room for eight million
/// elections, and a lost history's packs lie where a given id lands once in a million million.
const PACK_ID_JUMP_BITS: u32 = 40;

/// Where a job is in its life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Phase {
    #[default]
    Queued,
    Running,
    /// It holds no workers and asks for none, until it is woken.
    Suspended,
    Ended(Outcome),
}

#[readonly::make]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Job {
    pub id: JobId,
    /// Tells it from any other job, even one that an emptied or older log gave the same id.
    pub incarnation: Incarnation,
    pub spec: JobSpec,
    pub phase: Phase,
    pub drivers: Drivers,
    pub history: History,
    /// The furthest that any attempt has committed. It is what clients see.
    pub committed: Mark,
    pub events: Events,
    /// When it last left the queue, or else when it was made.
    pub started_ms: u64,
    /// The least round trip between two typical machines of those on which it started.
    pub round_trip_us: u32,
    /// What it had declared when its workers were last found to have room.
    pub admitted: Footprint,
    /// The most that it has declared, and that the cluster had room for while the job waited.
    pub fitted: Footprint,
    pub allocation: Allocation,
    pub placement: Placement,
    pub attempt: Attempt,
    /// The leadership that gave the attempt its workers.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    attempt_origin: Incarnation,
    pub run: Run,
    pub checkpoints: Checkpoints,
    /// As of the saved checkpoint.
    pub task_times: Arc<TaskTimes>,
    pub exports: Exports,
    pub files: Files,
    /// Whether a driver has said that some of its kernels can read files.
    pub reads_files: bool,
    /// It needs one of these to resume.
    pub waiting: Vec<MachineName>,
    /// The machines on which its kernels would give other bits than on the driver's, and why.
    pub unlike: BTreeMap<MachineName, Failure>,
    /// How it ran its blocks. The leader fills in the rest.
    pub traffic: Traffic,
    /// When the core-time in `traffic` was logged.
    pub accounted_ms: u64,
    pub blame: Blame,
    /// What its ranks held when it made way for another job, until it starts again.
    held_bytes: u64,
    /// What they held at about `committed`, if it has lists. A replay will need as much again.
    committed_bytes: u64,
    /// The furthest that any attempt has sequenced.
    sequenced_max: Mark,
    /// The status as the job ended.
    last_status: Option<Box<JobStatus>>,
    /// How many launches of each kernel share one exchange, where the leader has chosen several.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    pub ghost_zones: BTreeMap<KernelId, u32>,
    /// Whether Ctrl-C in its driver has cancelled it, which keeps its checkpoint.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    is_interrupted: bool,
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub save_timings: stencil_checkpoint::SaveTimings,
}

impl Job {
    pub(super) fn new(id: JobId, spec: JobSpec, cx: &Applying) -> Self {
        let incarnation = Incarnation(xxh3_64_with_seed(&id.0.to_le_bytes(), cx.incarnation.0));
        let record = Record::new(spec.record_page_bytes, 0, &[]);
        let history = History::starting_at(Default::default(), record);
        let checkpoints = Checkpoints::new(id, incarnation.jump(PACK_ID_JUMP_BITS));
        Self {
            id,
            incarnation,
            spec,
            history,
            checkpoints,
            exports: Exports::new(incarnation.0),
            started_ms: cx.time_ms,
            ..Self::default()
        }
    }

    pub fn assignment(&self, rank: RankId) -> Assignment {
        Assignment {
            job: self.id,
            attempt: self.attempt,
            rank,
            origin: self.attempt_origin.0 as u32,
        }
    }

    pub fn is_running(&self) -> bool {
        self.phase == Phase::Running
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        if let Phase::Ended(outcome) = &self.phase { Some(outcome) } else { None }
    }

    /// What the driver has declared, unless the job has been given room for all of that. Nothing is
    /// sequenced until it has, so no worker ever tries to allocate it.
    pub fn unadmitted(&self) -> Option<Footprint> {
        self.admitted.changed_in(&self.history.head_structure)
    }

    /// Whether these workers have room for the fields that were admitted, if the present ones have.
    pub fn would_fit<'a>(&self, workers: impl Iterator<Item = &'a WorkerInfo>) -> bool {
        self.admitted.fits(workers.map(|worker| worker.memory_bytes))
            || !self.admitted.fits(self.allocation.staying().map(|(_, it)| it.memory_bytes))
    }

    /// Whether these workers have room for its lists too, which are not declared. Its ranks have
    /// `reported` so many bytes, and the log speaks for those that have not.
    pub fn would_hold_lists<'a>(
        &self,
        workers: impl Iterator<Item = &'a WorkerInfo>,
        reported: u64,
    ) -> bool {
        let saved = self.checkpoints.saved_bytes;
        let saved = if has_lists(&self.history.base_structure) { saved } else { 0 };
        let bytes = reported.max(saved).max(self.held_bytes).max(self.committed_bytes);
        // As in placement, zero means no limit.
        let memories = workers.map(|it| if it.memory_bytes == 0 { bytes } else { it.memory_bytes });
        memories.fold(0, u64::saturating_add) >= bytes
    }

    /// Whether its state can grow beyond what it declares.
    pub fn has_lists(&self) -> bool {
        has_lists(&self.run.structure)
    }

    /// What to tell the user, if the job is rolled back again and again, and gets nowhere.
    pub fn setbacks(&self) -> Option<String> {
        self.events.setbacks(self.committed.iteration).filter(|_| self.is_running())
    }

    /// Whether it has rolled back, and is working towards its first new iteration. One that has
    /// declared more than its workers can hold is not, since nothing is sequenced for it.
    pub fn is_replaying(&self) -> bool {
        self.is_running()
            && self.waiting.is_empty()
            && self.unadmitted().is_none()
            && self.run.committed_mark.statement < self.history.head.statement
            && self.events.rollbacks_since_commit().next().is_some()
    }

    /// Whether it is replaying, with no sign that its workers are too few for that.
    pub fn is_making_up_lost_work(&self) -> bool {
        self.is_replaying() && self.setbacks().is_none() && !self.blame.lacked_memory(self.attempt)
    }

    /// Which tasks its workers are to save, if it is being debugged.
    pub fn debugging(&self) -> Option<Debugging> {
        let folder = self.spec.debug_folder.clone()?;
        Some(Debugging { folder, suspects: self.blame.suspects().cloned().collect() })
    }

    pub fn status(&self) -> JobStatus {
        let script = self.drivers.script.clone();
        if let Some(status) = &self.last_status {
            return JobStatus { script, ..(**status).clone() };
        }
        let state = match &self.phase {
            Phase::Ended(outcome) => JobState::Ended(outcome.clone()),
            Phase::Suspended => JobState::Suspended,
            Phase::Queued => JobState::Queued,
            Phase::Running if self.waiting.is_empty() => JobState::Running,
            Phase::Running => JobState::WaitingForMachines(self.waiting.clone()),
        };
        let Self { placement, checkpoints, .. } = self;
        let held = |id| if placement.contains(id) { placement.partitions(id).len() } else { 0 };
        let workers =
            self.allocation.iter().map(|(id, it)| (it.info.name.clone(), held(id) as u64));
        let saved = checkpoints.reported();
        JobStatus {
            id: self.id,
            name: self.spec.name.clone(),
            state,
            iteration: self.committed.iteration,
            iterations: self.spec.iterations,
            partitions: self.history.head_structure.partitions().len() as u64,
            workers: workers.collect(),
            spares: self.allocation.spares().len() as u32,
            attempt: self.attempt,
            epoch: self.placement.epoch(),
            checkpoint: saved.map(|saved| saved.mark.iteration),
            unsaved_since_ms: saved.map_or(self.started_ms, |saved| saved.began_ms),
            checkpoint_policy: checkpoints.why_not_saved().unwrap_or(&checkpoints.policy).into(),
            needs_input_files: false,
            traffic: self.traffic,
            script,
            priority: self.spec.priority,
            reason: None,
        }
    }

    pub(super) fn apply(&mut self, op: JobOp, cx: &mut Applying) {
        match op {
            JobOp::Issue { key, first, statements } => self.issue(key, first, statements, cx),
            JobOp::Start { workers, spares, round_trip_us } => {
                self.start(workers, spares, round_trip_us, cx)
            }
            JobOp::Reserve(spares) if self.is_running() => self.allocation.reserve(spares),
            JobOp::Reserve(_) => {}
            JobOp::Suspend { reason } => self.suspend(reason, cx),
            JobOp::MakeWay { state_bytes } => self.make_way(state_bytes, cx),
            JobOp::Requeue { reason } => self.requeue(reason),
            JobOp::Shrink(leaving) => self.shrink(leaving, cx),
            JobOp::Wake => self.wake(),
            JobOp::Fitted(declared) => self.fitted = declared,
            JobOp::Fail(failure) => self.fail(failure, cx),
            JobOp::DriverFailed { key, why } if key == self.drivers.key => {
                self.fail(Failure::Driver(why), cx)
            }
            JobOp::DriverFailed { .. } => {}
            JobOp::Crashed(places, how) => {
                let failure = self.blame.on_crash(places, how, self.committed.iteration);
                failure.into_iter().for_each(|failure| self.fail(failure, cx));
            }
            JobOp::AvoidMachine { machine, failure } => drop(self.unlike.insert(machine, failure)),
            JobOp::HostDriver(machine) => self.drivers.move_to(machine),
            JobOp::Wait(machines) => {
                if !machines.is_empty() && machines != self.waiting {
                    self.note(EventKind::Waiting { machines: machines.clone() }, cx);
                }
                self.waiting = machines;
            }
            JobOp::Timed(timings) => self.save_timings = timings,
            JobOp::NotSaved(checkpoint, reason) => {
                self.end_pause();
                if self.checkpoints.give_up(checkpoint, &reason) {
                    self.note(EventKind::CheckpointFailed { reason }, cx);
                    self.exports.on_checkpoint_failed();
                }
            }
            JobOp::Repaired(holders) => self.checkpoints.manifest_mut().add_holders(&holders),
            JobOp::Account(time) => {
                (self.traffic.core_time, self.accounted_ms) = (*time, cx.time_ms)
            }
            JobOp::Exported(exported) => self.end_export(exported, cx),
            JobOp::ExportDue => self.exports.want_periodic(self.committed.statement, cx.time_ms),
            JobOp::InputFilesChange => self.files.set_inputs(InputFiles::Changing),
            JobOp::ReadsFiles => self.reads_files = true,
            JobOp::KeepForScript => self.drivers.allow_parking(),
            JobOp::DriverReturned(key) if self.is_driven_by(key) => self.on_driver_caught_up(),
            JobOp::DriverReturned(_) => {}
            JobOp::Spread(checkpoint, risks) => self.note_spread(checkpoint, risks),
            JobOp::Imported => self.end_import(cx),
            JobOp::PagesStored(end) => self.history.record_mut().drop_pages(end),
            JobOp::PageSupplied(number, page) => self.history.record_mut().supply(number, page),
            JobOp::PagesLost(pages) => {
                if let Some(reason) = self.checkpoints.set_lost_pages(pages) {
                    self.note(EventKind::CheckpointFailed { reason: reason.into() }, cx);
                }
            }
        }
    }

    pub(super) fn apply_to_attempt(&mut self, op: AttemptOp, cx: &mut Applying) {
        match op {
            AttemptOp::Commit(until, advance) => self.commit(until, advance, cx),
            AttemptOp::Files(until, uses) => {
                let as_exported = self.check_not_set_back(&uses);
                let (base, head_structure) = (self.oldest_mark(), &self.history.head_structure);
                let pending = self.checkpoints.pending.as_ref().map_or(base, |it| it.mark);
                let checkpoints = [base, self.history.base, pending].map(|it| it.record);
                let ledger = self.files.ledger_mut();
                ledger.logged_ms = cx.time_ms;
                let judged = ledger.on_tasks(uses, (&checkpoints, until), head_structure.schema());
                as_exported.and(judged).unwrap_or_else(|why| self.fail(Failure::Files(why), cx));
            }
            AttemptOp::Fetch(key, fetch) => self.want_fetch(key, fetch, cx),
            AttemptOp::Patch(patch) => drop(self.apply_patch(*patch, cx)),
            AttemptOp::StartAgain(patch) => self.start_again(*patch, cx),
            AttemptOp::Checkpoint { copysets, deadline_ms, is_whole, above, may_defer, pauses } => {
                let manifest = self.checkpoints.manifest_mut();
                above.into_iter().for_each(|id| manifest.skip_ids_below(id.next()));
                match may_defer {
                    true => self.checkpoint_at_next_cut(*copysets, deadline_ms, pauses, cx),
                    false => self.checkpoint_here(&copysets, deadline_ms, is_whole, pauses, cx),
                }
            }
            AttemptOp::Acknowledge(acknowledgement) => self.acknowledge(*acknowledgement, true, cx),
            AttemptOp::AcknowledgeProvisionally(it) => self.acknowledge(*it, false, cx),
            AttemptOp::Rollback(rollback) => self.roll_back(*rollback, cx),
            AttemptOp::FallBack { is_checked } => self.fall_back(is_checked, cx),
            AttemptOp::GhostZones(launches) => self.set_ghost_zones(launches, cx),
            AttemptOp::Recall(position) => self.recall(position, cx),
            AttemptOp::Hung(iteration, reason) => {
                self.events.push(cx.time_ms, iteration, EventKind::Hung { reason })
            }
            AttemptOp::OutOfMemory { reason } => {
                let failure =
                    self.blame.on_memory_kill(self.history.base.statement, self.attempt, &reason);
                failure.into_iter().for_each(|failure| self.fail(failure, cx));
            }
        }
    }

    /// Records an event at the committed iteration.
    pub(super) fn note(&mut self, kind: EventKind, cx: &Applying) {
        self.events.push(cx.time_ms, self.committed.iteration, kind);
    }

    pub(super) fn fail(&mut self, failure: Failure, cx: &Applying) {
        self.end(Outcome::Failed(failure), cx);
    }

    pub(super) fn interrupt(&mut self, keeps_checkpoint: bool, cx: &Applying) {
        self.is_interrupted = keeps_checkpoint;
        self.end(Outcome::Cancelled, cx);
    }

    pub(super) fn end(&mut self, outcome: Outcome, cx: &Applying) {
        if self.outcome().is_some() {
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
        if let EventKind::Failed { reason } = &kind {
            self.exports.settle(&Receipt::Importing, &Receipt::Failed(reason.clone()));
        }
        self.note(kind, cx);
        self.phase = Phase::Ended(outcome);
    }

    /// Gives later checkpoints and pages ids that no other continuation of the log so far gives.
    pub(super) fn renew_ids(&mut self, cx: &Applying) {
        self.skip_pack_ids(cx.incarnation.jump(PACK_ID_JUMP_BITS));
    }

    /// Gives later drivers a series that no other continuation of the log so far gives.
    pub(super) fn renew_series(&mut self, cx: &Applying) {
        self.drivers.on_new_leader(cx.incarnation);
    }

    fn skip_pack_ids(&mut self, count: u64) {
        let open_page = self.history.record.waiting_pages().end;
        self.exports.skip_checkpoints(self.checkpoints.manifest_mut().renew_ids(count, open_page));
    }

    /// Moves the counters beyond any that a lost part of the log gave out, and rolls back if it runs.
    pub(super) fn recover(&mut self, cx: &mut Applying) {
        self.drivers.begin_series(cx.incarnation);
        self.attempt.0 += (1 << 20) + cx.incarnation.jump(22) as u32;
        self.skip_pack_ids(1024 << PACK_ID_JUMP_BITS);
        self.begin_run(cx);
        self.doubt_input_files();
        if self.is_running() {
            let reason = "the cluster was recovered from one controller's log".into();
            self.roll_back(Rollback { lost: [].into(), new_workers: Vec::new(), reason }, cx);
        }
    }

    /// Takes the receipts of another copy of this ended job, and its events from the index `first` on.
    pub(super) fn copy_news(&mut self, other: &Self, first: u64) {
        self.exports = other.exports.retired();
        for event in other.events.since(first) {
            self.events.push(event.time_ms, event.iteration, event.kind);
        }
    }

    pub(super) fn keeps_checkpoint_after(&self, outcome: &Outcome) -> bool {
        (matches!(outcome, Outcome::Failed(_)) || self.is_interrupted)
            && self.checkpoints.saved.is_some()
            && !self.exports.is_importing
    }

    /// The failed job as it would be retried. What was not committed is dropped, so a fixed driver may
    /// differ from there on. So are most events, since the last of them tells clients that the job is
    /// over. It counts as a new run, so that its exports do not replace those from before the failure.
    pub(super) fn for_retry(&self, cx: &Applying) -> Self {
        let mut job = Self {
            incarnation: self.incarnation,
            drivers: self.drivers.closed(),
            history: self.history.clone(),
            committed: self.committed,
            sequenced_max: self.committed,
            events: self.events.for_retry(),
            allocation: self.allocation.emptied(),
            placement: self.placement.clone(),
            attempt: self.attempt,
            checkpoints: self.checkpoints.for_retry(),
            task_times: self.task_times.clone(),
            exports: self.exports.clone(),
            reads_files: self.reads_files,
            files: self.files.clone(),
            ..Self::new(self.id, self.spec.clone(), cx)
        };
        job.drop_uncommitted();
        job.rewind();
        job.files.set_inputs(job.input_files_for_retry(self.files.inputs()));
        job.begin_run(cx);
        job
    }

    /// Releases the workers of an ended job, and drops all that nobody will ask for.
    pub(super) fn retire(mut self, cx: &mut Applying) -> Self {
        let (last_status, allocation) = (Some(Box::new(self.status())), self.allocation.retire());
        self.release_all(cx);
        let has_finished = self.outcome() == Some(&Outcome::Finished);
        let keeps_record = has_finished && self.is_driver_catching_up();
        let has_script = has_finished && self.drivers.script == Some(ScriptState::Running);
        let is_record_whole =
            self.history.record.withheld().is_empty() && self.checkpoints.lost_pages.is_none();
        let files = if has_finished && self.has_epilogue_ahead() {
            self.files.clone()
        } else {
            Files::default()
        };
        let (drivers, history, exports) =
            if has_finished && self.has_epilogue_ahead() && is_record_whole {
                (
                    self.drivers.held(),
                    self.history.retire_for_replay(),
                    self.exports.retired_for_replay(),
                )
            } else {
                let drivers = self.drivers.retire(keeps_record || has_script);
                (drivers, self.history.retire(keeps_record), self.exports.retired())
            };
        Self {
            incarnation: self.incarnation,
            started_ms: self.started_ms,
            phase: self.phase,
            drivers,
            history,
            committed: self.committed,
            events: self.events,
            allocation,
            checkpoints: self.checkpoints.retire(),
            exports,
            files,
            traffic: self.traffic,
            last_status,
            ..Self::new(self.id, self.spec, cx)
        }
    }

    /// Drops what a job that has ended has kept for its driver.
    pub(super) fn release_driver(&mut self) {
        self.drivers = std::mem::take(&mut self.drivers).retire(false);
        self.history = std::mem::take(&mut self.history).retire(false);
        self.exports = self.exports.retired();
        self.files = Files::default();
    }
}

fn has_lists(structure: &Structure) -> bool {
    let mut fields = structure.schema().fields.iter();
    fields.any(|it| matches!(it.layout, Layout::List(_) | Layout::Messages))
}
