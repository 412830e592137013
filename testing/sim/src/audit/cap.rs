//! Holds committed progress against the cap on lost work, going by when tasks really ran.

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
    committed: Option<Iteration>,
    /// Whether the user has been told of a failure since the last checkpoint was saved.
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
            EventKind::Committed => self.committed = Some(event.iteration),
            EventKind::CheckpointSaved { .. } => {
                (self.saved, self.is_excused) = (event.iteration, false);
            }
            EventKind::CheckpointFailed { .. } => self.is_excused = true,
            EventKind::Resumed { attempt, .. } => {
                let (saved, is_excused) = (self.saved, self.is_excused);
                *self = Self { attempt, saved, is_excused, ..Self::default() };
            }
            EventKind::Patched { ref reason, .. } if reason.contains("starts again") => {
                let (attempt, is_excused) = (self.attempt.next(), self.is_excused);
                *self = Self { attempt, is_excused, ..Self::default() };
            }
            _ => {}
        }
    }

    /// The time that went into the whole iterations between the checkpoint and a new commit.
    fn take_unsaved(&mut self) -> Option<Micros> {
        let (first, end) = (self.saved.next(), self.committed.take()?);
        let mut between = self.iterations.range(first..end.max(first)).map(|(_, times)| *times);
        let (began, first_ended) = between.next().filter(|_| !self.is_excused)?;
        Some(between.next_back().map_or(first_ended, |last| last.1).saturating_sub(began))
    }
}

impl World {
    /// Call it after each entry of the log.
    pub(super) fn audit_cap(&mut self, id: JobId) {
        let job = &mut self.audit.jobs[id.index()];
        let (Some(unsaved), false) = (job.work.take_unsaved(), job.has_ended) else { return };
        // A new leader has only the wall clock to tell it of a slowdown since the last commit.
        let clocks_agree = self.log.skews_ms.is_empty();
        if let Some(cap_ms) = binding_cap_ms(&self.jobs[&job.name].spec).filter(|_| clocks_agree)
            && unsaved > cap_ms * MS + TOLERANCE
        {
            let unsaved_ms = unsaved / MS;
            self.complain(format!("job {id} passed its cap of {cap_ms} ms, with {unsaved_ms}"));
        }
    }
}
