//! Keeps the cap on lost work, by holding back commits (`journal/lost-work-cap.md`).
//!
//! Workers stop by themselves once commits do, since the horizon stays where it is. A checkpoint is
//! an order that they already have, so it is written all the same, and its acknowledgement commits
//! the orders before it.

use stencil_checkpoint::{binding_cap_ms, span};
use stencil_protocol::{CheckpointId, Position};

use super::{JobCoordinator, Scene};
use crate::state::{CheckpointPosition, Job};

/// How much of one attempt's progress a failure would undo.
#[derive(Default)]
pub(super) struct UnsavedWork {
    /// The progress since the saved checkpoint was ordered, and since the pending one was. Progress
    /// is time in which workers had orders to run.
    unsaved_ms: u64,
    pending_ms: u64,
    saved: Option<CheckpointId>,
    pending: Option<CheckpointId>,
    /// The leader's own clock and the wall clock, as last read, if the workers had orders then.
    working_since: Option<(u64, u64)>,
    /// Whether finished work waits for a checkpoint.
    pub is_held: bool,
}

impl UnsavedWork {
    /// For an attempt that began under another leader. All its time is taken to be progress.
    pub fn inherited(job: &Job, wall_ms: u64) -> Self {
        let age_ms = |cut: &CheckpointPosition| wall_ms.saturating_sub(cut.began_ms);
        let unsaved_ms = match &job.saved {
            _ if job.run.sequenced == job.history.base => 0,
            Some(cut) => age_ms(cut),
            None => wall_ms.saturating_sub(job.started_ms),
        };
        let (saved, pending) = (id_of(&job.saved), id_of(&job.run.pending));
        let pending_ms = job.run.pending.as_ref().map_or(0, age_ms);
        Self { unsaved_ms, pending_ms, saved, pending, ..Self::default() }
    }

    /// How much more progress the cap allows, if there is one.
    pub fn room_ms(&self, job: &Job) -> Option<u64> {
        Some(binding_cap_ms(&job.spec)?.saturating_sub(self.unsaved_ms))
    }
}

fn id_of(cut: &Option<CheckpointPosition>) -> Option<CheckpointId> {
    cut.as_ref().map(|cut| cut.id)
}

impl JobCoordinator {
    /// Brings the unsaved work up to date. Call it whenever workers may have gained or finished orders.
    pub fn measure_unsaved_work(&mut self, scene: &Scene) {
        let (job, unsaved_work) = (scene.job, &mut self.view.unsaved_work);
        if let Some((own_ms, wall_ms)) = unsaved_work.working_since {
            // The first clock stops while this process is paused, and the second can be set back.
            let passed_ms = (scene.now_ms - own_ms).max(scene.out.wall_ms.saturating_sub(wall_ms));
            unsaved_work.unsaved_ms = unsaved_work.unsaved_ms.saturating_add(passed_ms);
            unsaved_work.pending_ms = unsaved_work.pending_ms.saturating_add(passed_ms);
        }
        let is_working = self.view.watermark.lowest().is_some();
        unsaved_work.working_since = is_working.then_some((scene.now_ms, scene.out.wall_ms));

        let (saved, pending) = (id_of(&job.saved), id_of(&job.run.pending));
        if std::mem::replace(&mut unsaved_work.saved, saved) != saved {
            (unsaved_work.unsaved_ms, unsaved_work.is_held) = (unsaved_work.pending_ms, false);
        }
        if std::mem::replace(&mut unsaved_work.pending, pending) != pending {
            unsaved_work.pending_ms = 0;
        }
    }

    /// Whether the orders before `until`, which are finished, must wait for a checkpoint.
    pub fn would_pass_cap(&self, scene: &Scene, until: Position) -> bool {
        let (job, run) = (scene.job, &scene.job.run);
        let ends_job =
            job.history.finished && run.sequenced == job.history.head && until == run.next;
        self.view.unsaved_work.room_ms(job) == Some(0)
            && run.sequenced != job.history.base
            && !ends_job
            && self.can_save(scene)
    }

    /// The reason for the user, while the job is held back.
    pub fn why_held(&self, job: &Job) -> Option<String> {
        job.spec.work_lost_max_ms.filter(|_| self.view.unsaved_work.is_held).map(|cap_ms| {
            let cap = span(cap_ms);
            format!(
                "the job is held back until a checkpoint is saved, so that a failure undoes at \
                 most {cap}; if this recurs, allow more lost work, or use more machines"
            )
        })
    }
}
