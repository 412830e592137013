//! Keeps a job's cap on lost work, by holding back commits (`journal/lost-work-cap.md`).
//!
//! Workers stop by themselves once commits do, since the horizon stays where it is. The horizon
//! does not limit a checkpoint's order, so the checkpoint is written all the same, and its
//! acknowledgement commits the orders before it.

use stencil_checkpoint::{binding_cap_ms, span};
use stencil_protocol::{CheckpointId, Position};

use crate::leader::Clock;
use crate::state::{Job, Unsaved};

/// Counts the *progress* that a rollback would undo, which is time in which workers had orders to
/// run, and says when finished work must wait for a checkpoint. It learns of checkpoints only from
/// the log. A job with no cap is counted too, but is never held.
#[derive(Default)]
pub struct LostWorkCap {
    limit_ms: Option<u64>,
    saved: Option<CheckpointId>,
    /// The progress since the saved checkpoint was ordered.
    unsaved_ms: u64,
    /// The pending checkpoint, and the progress since it was ordered, which it will not save.
    pending: Option<(CheckpointId, u64)>,
    /// The leader's own clock and the wall clock, as last read, if the workers had orders then.
    working_since: Option<(u64, u64)>,
    /// Whether blocks ran under another leader, for a time that this one cannot know. If so, this is
    /// the last checkpoint that does not save them.
    untimed_after: Option<Option<CheckpointId>>,
    is_holding: bool,
    /// Whether the workers have come to a checkpoint for which the job pauses.
    is_paused: bool,
}

impl LostWorkCap {
    /// The count for a new attempt. If that `is_inherited` from another leader, all its time is
    /// taken to be progress. That leader's clock may have been ahead, so the count is at least what
    /// it last logged, with the time of all the blocks that are not committed. Those may also have
    /// slowed down unseen. So if the clocks are known to differ, they wait for a checkpoint.
    pub fn new(job: &Job, is_inherited: bool, is_clock_behind: bool, now: Clock) -> Self {
        let Unsaved { since_saved_ms, since_pending_ms, block_us } = job.run.unsaved;
        let granted_ms = job.run.blocks_ahead().saturating_mul(block_us).div_ceil(1000);
        let since = |began_ms, logged_ms: u64| {
            now.wall_ms.saturating_sub(began_ms).max(logged_ms.saturating_add(granted_ms))
        };
        // A rollback has undone whatever came before it.
        let saved_ms = job.events.rollback_times_ms().fold(job.unsaved_from_ms(), u64::max);
        let has_unsaved = is_inherited && job.run.sequenced != job.history.base;
        let pending = job.checkpoints.pending.as_ref();
        let latest = job.events.since(job.events.next().saturating_sub(1));
        let is_behind = is_clock_behind || latest.iter().any(|it| it.time_ms > now.wall_ms);
        let is_untimed = is_inherited && is_behind && job.run.blocks_ahead() > 0;
        let earlier =
            pending.filter(|it| it.mark.blocks < job.run.sequenced.blocks).map(|it| it.id);
        Self {
            untimed_after: is_untimed.then(|| earlier.or(job.checkpoints.manifest.saved())),
            limit_ms: binding_cap_ms(&job.spec),
            saved: job.checkpoints.manifest.saved(),
            unsaved_ms: if has_unsaved { since(saved_ms, since_saved_ms) } else { 0 },
            pending: pending.map(|it| (it.id, since(it.began_ms, since_pending_ms))),
            ..Self::default()
        }
    }

    /// Brings the count up to date. Call it whenever workers may have gained or finished orders,
    /// and after each command.
    pub fn count_progress(&mut self, job: &Job, is_working: bool, now: Clock) {
        self.count_time(now.ms, now.wall_ms, is_working);
        self.follow(job.checkpoints.manifest.saved(), job.checkpoints.manifest.pending());
        self.is_paused = job.is_paused_for_save() && !is_working;
        // Such a checkpoint saves all that is done while it is pending.
        self.pending.iter_mut().filter(|_| job.is_paused_for_save()).for_each(|it| it.1 = 0);
    }

    /// Decides whether the finished orders before `until` must wait for a checkpoint. `None` means
    /// that there are none to commit. No job is held unless its cap `applies`.
    pub fn should_hold(&mut self, job: &Job, until: Option<Position>, applies: bool) -> bool {
        let run = &job.run;
        let ends_job =
            job.history.finished && run.sequenced == job.history.head && until == Some(run.next);
        let could_hold =
            until.is_some() && applies && run.sequenced != job.history.base && !ends_job;
        self.is_holding = could_hold && self.room_ms() == Some(0);
        self.is_holding
    }

    /// Whether the job stands still for a checkpoint: it has paused, or its finished work waits.
    pub fn is_holding(&self) -> bool {
        self.is_holding || self.is_paused
    }

    /// Whether the job has a cap.
    pub fn is_set(&self) -> bool {
        self.limit_ms.is_some()
    }

    /// How much more progress the cap allows, if there is one.
    pub fn room_ms(&self) -> Option<u64> {
        let room_ms = self.limit_ms?.saturating_sub(self.unsaved_ms);
        Some(if self.untimed_after.is_some() { 0 } else { room_ms })
    }

    /// The progress that a rollback would undo.
    pub fn unsaved_ms(&self) -> u64 {
        self.unsaved_ms
    }

    /// That count for the log, if the job has a cap. The committer adds the time of a block.
    pub fn unsaved_to_log(&self) -> Option<Unsaved> {
        self.limit_ms.map(|_| Unsaved {
            since_saved_ms: self.unsaved_ms,
            since_pending_ms: self.pending.map_or(0, |(_, ms)| ms),
            block_us: 0,
        })
    }

    /// The reason for the user, while the job is held back.
    pub fn why_held(&self, job: &Job) -> Option<String> {
        let cap = span(self.limit_ms.filter(|_| self.is_holding())?);
        let remedy = match job.checkpoints.why_not_saved() {
            Some(why) if self.saved.is_none() => format!(
                "{why}; mend that or add a machine, or cancel the job and run it with no cap"
            ),
            Some(why) => format!(
                "{why}; mend that or add a machine, or export the job and resume it with no cap"
            ),
            None if self.untimed_after.is_some() => {
                "the controllers' clocks differ, so set them".into()
            }
            None => "if this recurs, allow more lost work, or use more machines".into(),
        };
        Some(format!(
            "the job is held back until a checkpoint is saved, so that a failure undoes at most \
             {cap}; {remedy}"
        ))
    }

    fn count_time(&mut self, now_ms: u64, wall_ms: u64, is_working: bool) {
        if let Some((then_ms, wall_then_ms)) = self.working_since {
            // The first clock stops while this process is paused, and the second can be set back.
            let passed_ms = (now_ms - then_ms).max(wall_ms.saturating_sub(wall_then_ms));
            self.unsaved_ms = self.unsaved_ms.saturating_add(passed_ms);
            self.pending.iter_mut().for_each(|(_, ms)| *ms = ms.saturating_add(passed_ms));
        }
        self.working_since = is_working.then_some((now_ms, wall_ms));
    }

    /// If a checkpoint is saved that was never seen pending, its age is unknown, and no work counts
    /// as saved.
    fn follow(&mut self, saved: Option<CheckpointId>, pending: Option<CheckpointId>) {
        let progress_since = |id| self.pending.filter(|it| Some(it.0) == id).map(|(_, ms)| ms);
        if std::mem::replace(&mut self.saved, saved) < saved {
            self.unsaved_ms = progress_since(saved).unwrap_or(self.unsaved_ms);
            self.untimed_after.take_if(|earlier| *earlier < saved);
            self.is_holding = false;
        }
        self.pending = pending.map(|id| (id, progress_since(pending).unwrap_or(0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cap_counts_only_working_time_and_keeps_what_was_done_during_a_save() {
        let mut cap = LostWorkCap { limit_ms: Some(10_000), ..LostWorkCap::default() };
        let is_used_at = |cap: &mut LostWorkCap, now_ms, is_working| {
            cap.count_time(now_ms, now_ms, is_working);
            cap.room_ms() == Some(0)
        };
        assert!(!is_used_at(&mut cap, 0, true) && !is_used_at(&mut cap, 6_000, false));
        assert!(!is_used_at(&mut cap, 50_000, true));
        cap.follow(None, Some(CheckpointId(1)));
        assert!(!is_used_at(&mut cap, 53_999, true) && is_used_at(&mut cap, 54_000, true));
        cap.follow(Some(CheckpointId(1)), None);
        assert!(!is_used_at(&mut cap, 59_999, true) && is_used_at(&mut cap, 60_000, true));
    }
}
