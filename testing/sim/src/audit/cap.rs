//! Holds progress against the cap on lost work, going by when tasks really ran.

use std::collections::BTreeMap;

use stencil_checkpoint::binding_cap_ms;
use stencil_model::Iteration;
use stencil_protocol::status::{Event, EventKind};
use stencil_protocol::{Assignment, Attempt, JobId};

use crate::{MS, Micros, World};

/// A leader reads its clocks in whole milliseconds.
const TOLERANCE: Micros = 50 * MS;

/// The work of a job's latest attempt.
#[derive(Default)]
pub(super) struct Work {
    attempt: Attempt,
    /// For how long at least one of its tasks has run, and when the latest ended.
    busy: Micros,
    until: Micros,
    /// What `busy` was when each iteration's first task ended, and its last.
    iterations: BTreeMap<Iteration, (Micros, Micros)>,
    saved: Iteration,
    /// Where a rollback would take it, which may be a provisional checkpoint.
    restored: Iteration,
    /// The latest commit, and whether it has yet to be judged.
    committed: Iteration,
    is_commit_new: bool,
    /// Whether the user has been told of a failure before the first checkpoint, or of a lost record.
    is_excused: bool,
}

impl Work {
    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    pub fn note_task(
        &mut self,
        assignment: Assignment,
        iteration: Iteration,
        began: Micros,
        now: Micros,
    ) {
        if assignment.attempt == self.attempt {
            self.busy += now - began.max(self.until);
            self.until = now;
            self.iterations.entry(iteration).or_insert((self.busy, 0)).1 = self.busy;
        }
    }

    pub fn note_event(&mut self, event: &Event) {
        match event.kind {
            EventKind::Committed => (self.committed, self.is_commit_new) = (event.iteration, true),
            EventKind::CheckpointSaved { .. } => {
                (self.saved, self.is_excused) = (event.iteration, false);
            }
            EventKind::CheckpointFailed { ref reason, .. } => {
                self.is_excused |= self.saved == Iteration(0) || reason.contains("job's record");
            }
            EventKind::Resumed { attempt, .. } => {
                let Self { saved, committed, is_excused, .. } = *self;
                *self = Self { attempt, saved, committed, is_excused, ..Self::default() };
            }
            EventKind::Patched { ref reason, .. } if reason.contains("starts again") => {
                let Self { attempt, committed, is_excused, .. } = *self;
                *self = Self { attempt: attempt.next(), committed, is_excused, ..Self::default() };
            }
            _ => {}
        }
    }

    /// The time that went into the whole iterations between the checkpoint and `end`.
    fn unsaved_before(&self, end: Iteration) -> Option<Micros> {
        let first = self.restored.next();
        let mut between = self.iterations.range(first..end.max(first)).map(|(_, times)| *times);
        let (began, first_ended) = between.next().filter(|_| !self.is_excused)?;
        Some(between.next_back().map_or(first_ended, |last| last.1).saturating_sub(began))
    }
}

impl World {
    /// Call it after each entry of the log.
    pub(super) fn audit_cap(&mut self, id: JobId) {
        let work = &mut self.audit.jobs[id].work;
        if let Some((checkpoint, iteration)) = self.audit.observer.rollback_target(id) {
            work.restored = iteration;
            self.audit.packs.note_base(id, checkpoint);
        }
        let (end, is_new) = (work.committed, std::mem::take(&mut work.is_commit_new));
        if is_new && let Some((cap_ms, unsaved_ms)) = self.excess(id, end) {
            self.complain(format!("job {id} passed its cap of {cap_ms} ms, with {unsaved_ms}"));
        }
    }

    /// Call it before each task is noted. A failure may undo the cap and two blocks, or one for each
    /// minute of the cap. So an iteration that is further than that from the latest commit begins
    /// only if all the work before those last blocks fits the cap.
    pub(super) fn audit_running_ahead(&mut self, assignment: Assignment, iteration: Iteration) {
        let (id, job) = (assignment.job, &self.audit.jobs[assignment.job]);
        let Some(cap_ms) = binding_cap_ms(&self.jobs[&job.name].spec) else { return };
        let blocks = (cap_ms / 60_000).max(2);
        if assignment.attempt != job.work.attempt
            || job.work.iterations.contains_key(&iteration)
            || iteration.0 <= job.work.committed.0 + blocks
        {
            return;
        }
        if let Some((_, unsaved_ms)) = self.excess(id, Iteration(iteration.0 + 1 - blocks)) {
            self.complain(format!(
                "job {id} ran ahead into iteration {iteration}, though {unsaved_ms} ms of work and \
                 {blocks} blocks are unsaved, and its cap is {cap_ms} ms"
            ));
        }
    }

    /// The job's cap and its unsaved work before `end`, in milliseconds, if that work is too much.
    fn excess(&self, id: JobId, end: Iteration) -> Option<(u64, u64)> {
        let job = &self.audit.jobs[id];
        let cap_ms = binding_cap_ms(&self.jobs[&job.name].spec).filter(|_| !job.has_ended)?;
        let unsaved = job.work.unsaved_before(end)?;
        (unsaved > cap_ms * MS + TOLERANCE).then_some((cap_ms, unsaved / MS))
    }
}
