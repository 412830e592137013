//! The replicated state: a function of the log alone, and so the same on every controller.
//!
//! [`State`] holds the jobs, each [`Job`] is made of `parts`, and `command` lists what changes them.

mod command;
mod failures;
mod job;
mod job_ids;
mod keys;
mod made_names;
mod parts;
mod requests;
mod shelf;
mod testing;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use command::{
    Acknowledgement, Advance, Ask, AttemptOp, Command, Exported, Horizon, JobOp, Op, PlannedPatch,
    Quarantine, QuarantineEnd, Rollback, TaskTimes, Unsaved, WrittenExport,
};
pub(crate) use command::{Applying, Effect};
pub(crate) use job::{Batch, HISTORY_BYTES_MAX, Job, Phase};
use job_ids::JOB_ID_JUMP_BITS;
pub(crate) use keys::Answer;
pub(crate) use parts::allocation::Stop;
use serde::{Deserialize, Serialize};
use stencil_checkpoint::Owner;
use stencil_protocol::status::EventKind;
use stencil_protocol::{Incarnation, JobId, MachineName, WorkerName};

/// How many ended jobs are remembered, besides those that are shelved or held for their drivers.
const ENDED_MAX: usize = 128;
/// How many are remembered with those. A job stays held for as long as its script's machine is away.
const HELD_MAX: usize = 4096;

/// Everything that the controllers agree on. Cloning it shares the bulky parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub(crate) live: BTreeMap<JobId, Job>,
    /// The oldest first.
    pub(crate) ended: VecDeque<Arc<Job>>,
    pub(crate) next_job: JobId,
    /// That of the latest command.
    incarnation: Incarnation,
    pub(crate) excluded: BTreeMap<MachineName, Exclusion>,
    keys: keys::Keys,
    /// Failed jobs that can be retried or exported, the oldest first.
    pub(crate) shelf: VecDeque<Job>,
    /// The parts so far of a large op.
    parts: Vec<Bytes>,
    /// The ids below `next_job` that no job of this log has had, in order. Another log's may have.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    skipped_jobs: Vec<Range<JobId>>,
    /// False while the commands are from before format 4, since those must apply as they first did.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    keeps_every_failed_job: bool,
    /// That of the latest leader's build, if it has said.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    format: u32,
    /// The kept jobs up to this one began in an earlier format.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    last_earlier_job: Option<JobId>,
}

/// Why a machine gets no work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Exclusion {
    Drained,
    Quarantined(Quarantine),
    /// Drained until its node, which has been told to stop, is gone.
    Leaving,
}

impl State {
    pub(crate) fn apply(&mut self, Command { time_ms, incarnation, op }: Command) -> Applying {
        let mut applying = Applying { time_ms, incarnation, effects: Vec::new(), job: None };
        let cx = &mut applying;
        // No leader can be sure that its log is the latest, so each takes ids of its own.
        if std::mem::replace(&mut self.incarnation, incarnation) != incarnation {
            self.live.values_mut().chain(&mut self.shelf).for_each(|job| job.renew_ids(cx));
        }
        match op {
            Op::Lead(term) => {
                self.live.values_mut().for_each(|j| j.note(EventKind::LeaderChanged { term }, cx));
            }
            Op::TakeOver => {
                self.keeps_every_failed_job = true;
                self.live.values_mut().chain(&mut self.shelf).for_each(|job| job.renew_series(cx));
                self.redraw_job_ids(incarnation.jump(JOB_ID_JUMP_BITS));
            }
            Op::Format(format) => self.upgrade_to(format, cx),
            Op::Recovered => self.recover(cx),
            Op::Ask(key, digest, ask) => {
                self.ask(key, digest, self.unless_for_earlier_job(*ask), cx)
            }
            Op::Quarantine(machine, quarantine) => {
                self.excluded.entry(machine).or_insert(Exclusion::Quarantined(quarantine));
            }
            Op::Readmit { machine, .. } if !self.is_drained(&machine) => {
                self.excluded.remove(&machine);
            }
            Op::Leaving(machines) => self.set_leaving(machines, cx),
            Op::ScriptEnded { job: id, end } => {
                match self.ended.iter_mut().find(|job| job.id == id) {
                    Some(ended) => Arc::make_mut(ended).end_script(end, cx),
                    None => self.change_job(id, cx, |job, cx| job.end_script(end, cx)),
                }
            }
            Op::Release(id) => {
                let ended = self.ended.iter_mut().find(|job| job.id == id);
                ended.into_iter().for_each(|job| Arc::make_mut(job).release_driver());
                self.forget_ended();
            }
            Op::Readmit { .. } => {}
            Op::Part { size: total, offset, bytes } => {
                if let Some(op) = self.assemble(total, offset, bytes) {
                    return self.apply(Command { time_ms, incarnation, op });
                }
            }
            Op::Job(id, op @ (JobOp::Exported(_) | JobOp::Repaired(_) | JobOp::Spread(..)))
                if self.shelved(id).is_some() =>
            {
                self.change_shelved(id, |job| job.apply(op, cx));
            }
            Op::Job(id, JobOp::HostDriver(machine)) if !self.live.contains_key(&id) => {
                self.held_for_script(id)
                    .into_iter()
                    .for_each(|job| job.move_script(machine.clone()));
            }
            Op::Job(id, mut op) => {
                match &mut op {
                    JobOp::Start { workers, .. } if !self.are_free(id, workers) => return applying,
                    JobOp::Start { spares, .. } | JobOp::Reserve(spares) => {
                        spares.retain(|worker| self.is_free(id, &worker.name));
                    }
                    _ => {}
                }
                self.change_job(id, cx, |job, cx| job.apply(op, cx));
            }
            Op::Attempt { job: id, attempt, op } => {
                let possible = match &op {
                    AttemptOp::Patch(patch) | AttemptOp::StartAgain(patch) => {
                        self.are_free(id, &patch.new_workers)
                    }
                    AttemptOp::Rollback(rollback) => self.are_free(id, &rollback.new_workers),
                    _ => true,
                };
                self.change_job(id, cx, |job, cx| {
                    if possible && job.is_running() && job.attempt == attempt {
                        job.apply_to_attempt(op, cx);
                    }
                });
            }
        }
        applying
    }

    /// The job with this id, if it is live or ended lately.
    pub(crate) fn job(&self, id: JobId) -> Option<&Job> {
        self.live.get(&id).or_else(|| self.jobs().find(|job| job.id == id))
    }

    /// The live job of this name, or else the last one that ended.
    pub(crate) fn named(&self, name: &str) -> Option<&Job> {
        self.jobs().find(|job| job.spec.name == name)
    }

    /// Live jobs, and then ended ones from the latest back.
    pub(crate) fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.live.values().chain(self.ended.iter().rev().map(|job| &**job))
    }

    /// The job that holds this worker, as a rank or as a spare.
    pub(crate) fn holder(&self, worker: &WorkerName) -> Option<&Job> {
        self.live.values().find(|job| job.allocation.holds(worker))
    }

    /// What the stores should know of the job with this id.
    pub(crate) fn owner(&self, id: JobId) -> Owner<'_> {
        match self.manifest(id) {
            Some(manifest) => Owner::Live(manifest),
            None if self.has_given(id) => Owner::Ended,
            None => Owner::Unknown,
        }
    }

    pub(crate) fn is_drained(&self, machine: &MachineName) -> bool {
        matches!(self.excluded.get(machine), Some(Exclusion::Drained | Exclusion::Leaving))
    }

    pub(crate) fn drained(&self) -> impl Iterator<Item = &MachineName> {
        self.excluded.keys().filter(|machine| self.is_drained(machine))
    }

    /// An operator's drain outlasts the node, so it is not replaced.
    fn set_leaving(&mut self, machines: BTreeSet<MachineName>, cx: &mut Applying) {
        let ended = self.excluded.extract_if(.., |machine, exclusion| {
            *exclusion == Exclusion::Leaving && !machines.contains(machine)
        });
        cx.effects.extend(ended.map(|(machine, _)| Effect::DrainChanged(machine)));
        for machine in machines {
            if !self.is_drained(&machine) {
                self.excluded.insert(machine.clone(), Exclusion::Leaving);
                cx.effects.push(Effect::DrainChanged(machine));
            }
        }
    }

    pub(crate) fn is_quarantined(&self, machine: &MachineName) -> bool {
        matches!(self.excluded.get(machine), Some(Exclusion::Quarantined(_)))
    }

    /// Carries on from a log that may lack the cluster's last commits, after `stencil recover`.
    ///
    /// Workers may have run orders that this log never saw, and stores may hold packs under ids that
    /// it would give out again. So every running job rolls back, and every counter jumps: by a fixed
    /// amount, to pass the lost history, and by a random one, in case this log was recovered before.
    fn recover(&mut self, cx: &mut Applying) {
        self.skip_job_ids((1 << 32) + cx.incarnation.jump(32));
        self.shelf.iter_mut().for_each(|job| job.recover(cx));
        for id in self.live.keys().copied().collect::<Vec<_>>() {
            self.change_job(id, cx, Job::recover);
        }
    }

    /// A leader that is deposed may leave an op unfinished, which the next one's first part drops.
    fn assemble(&mut self, total: usize, offset: usize, bytes: Bytes) -> Option<Op> {
        if offset == 0 {
            self.parts.clear();
        }
        let is_last = offset + bytes.len() == total;
        self.parts.push(bytes);
        stencil_formats::decode(&is_last.then(|| std::mem::take(&mut self.parts).concat())?).ok()
    }

    fn is_free(&self, taker: JobId, worker: &WorkerName) -> bool {
        self.holder(worker).is_none_or(|job| job.id == taker)
    }

    fn are_free(&self, taker: JobId, workers: &[stencil_protocol::worker::WorkerInfo]) -> bool {
        workers.iter().all(|worker| self.is_free(taker, &worker.name))
    }

    /// Changes a live job, sequences what that allows, and retires the job if it is over.
    fn change_job(
        &mut self,
        id: JobId,
        cx: &mut Applying,
        change: impl FnOnce(&mut Job, &mut Applying),
    ) {
        cx.job = Some(id);
        let Some(job) = self.live.get_mut(&id) else { return };
        change(job, cx);
        job.sequence(cx);
        if job.outcome().is_some()
            && let Some(job) = self.live.remove(&id)
        {
            self.shelve(&job, cx);
            self.ended.push_back(Arc::new(job.retire(cx)));
            self.forget_ended();
        }
    }

    /// The finished job with this id, if its script can be run again.
    fn held_for_script(&mut self, id: JobId) -> Option<&mut Job> {
        let job = self.ended.iter_mut().find(|job| job.id == id && job.can_repeat_script())?;
        Some(Arc::make_mut(job))
    }

    /// Forgets the jobs that ended long ago, unless they are still needed.
    fn forget_ended(&mut self) {
        let mut newer = self.ended.len();
        self.ended.retain(|job| {
            newer -= 1;
            newer < if job.drivers.is_held { HELD_MAX } else { ENDED_MAX }
                || self.shelf.iter().any(|shelved| shelved.id == job.id)
        });
    }
}
