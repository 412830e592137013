//! Gives up on moving partitions off a stuttering machine, when a rollback would be quicker.
//!
//! The machine must first finish what it was granted, and then send its partitions, all at its own
//! poor pace. How long that will take is unknown, so the job waits until the wait has cost as much as
//! a rollback would. It then loses at most twice what the better choice would have lost.
//!
//! That wait grows with the unsaved work, and promise 9 bounds a stall whatever is unsaved. So the
//! job also gives up once it has lost a fixed time with no commit, beside the time to move the data.
//!
//! A slow network is promised to cost no rollback. So only that bound ends a wait for one.

use stencil_model::Iteration;
use stencil_protocol::{ASSUMED_BYTES_PER_MS, MachineName};

use crate::State;
use crate::leader::Clock;
use crate::leader::health::{Health, STUTTER_WINDOWS};
use crate::leader::job::Ranks;
use crate::leader::tolerances::Tolerances;
use crate::state::Job;

/// What a rollback is taken to cost beside the work that it undoes.
const ROLLBACK_OVERHEAD_MS: u64 = 15_000;

/// What one attempt has lost while it waits for a stuttering machine to leave.
#[derive(Default)]
pub struct SlowEviction {
    wait: Option<Wait>,
    /// The latest new iteration that this attempt was seen to commit, and when.
    newest: Option<(Iteration, Option<u64>)>,
}

struct Wait {
    /// The work that a rollback would have undone when the wait began.
    unsaved_ms: u64,
    lost_ms: f64,
    /// The latest committed iteration, and the time that has been lost since.
    committed: Iteration,
    stalled_ms: f64,
    reviewed_ms: u64,
}

impl SlowEviction {
    /// Returns the machine to give up on, once there is one. `unsaved_ms` is what a rollback would undo.
    pub fn review<'a>(
        &mut self,
        state: &'a State,
        job: &Job,
        ranks: &Ranks,
        health: &Health,
        unsaved_ms: u64,
        now: Clock,
    ) -> Option<&'a MachineName> {
        let iteration = job.committed.iteration;
        let newest = self.newest.get_or_insert((iteration, None));
        if newest.0 < iteration {
            *newest = (iteration, Some(now.ms));
        }
        let commit_ms = newest.1;
        let quarantined = state.excluded.keys().filter(|name| !state.is_drained(name));
        let leaving = quarantined
            .filter(|machine| job.allocation.ranks_on(machine).any(|(_, it)| it.left.is_some()));
        let shares = leaving.map(|machine| (machine, health.lost_share(machine, now.ms)));
        let Some((machine, share)) = shares.max_by(|a, b| a.1.total_cmp(&b.1)) else {
            self.wait = None;
            return None;
        };
        let committed = job.run.committed_mark.iteration;
        let first =
            Wait { unsaved_ms, lost_ms: 0.0, committed, stalled_ms: 0.0, reviewed_ms: now.ms };
        let wait = self.wait.get_or_insert(first);
        let elapsed_ms = (now.ms - std::mem::replace(&mut wait.reviewed_ms, now.ms)) as f64;
        let has_committed = std::mem::replace(&mut wait.committed, committed) != committed;
        // The commits of a replay end no stall, so a slow network counts against it too.
        let is_replay = job.run.committed_mark.statement < job.committed.statement;
        let counted = if is_replay { share } else { health.stalled_share(machine, now.ms) };
        wait.lost_ms += counted * elapsed_ms;
        wait.stalled_ms = if has_committed { 0.0 } else { wait.stalled_ms + share * elapsed_ms };

        let hosted = job.allocation.ranks_on(machine);
        let bytes: f64 = hosted.map(|(rank, _)| ranks.state_bytes_of(rank) as f64).sum();
        let move_ms = bytes / ASSUMED_BYTES_PER_MS as f64;
        // A slow network takes half of the bound to find, so a replay has no time to weigh its work.
        let is_urgent = is_replay && health.is_distant(machine);
        let weighed_ms = wait.unsaved_ms.min(if is_urgent { move_ms as u64 } else { u64::MAX });
        let rollback_ms = weighed_ms + ROLLBACK_OVERHEAD_MS;
        // The bound leaves time to find the stutter. A stall that began later has not used that time,
        // and may need it, since the machine commits nothing until it has finished a whole grant.
        let tolerances = Tolerances::new(now.timeouts);
        let bound_ms = tolerances.eviction_stall_ms + move_ms as u64;
        let finding_ms = STUTTER_WINDOWS * tolerances.stutter_window_ms;
        let has_time = commit_ms.is_some_and(|at_ms| now.ms - at_ms < finding_ms + bound_ms);
        let is_too_slow = health.is_exchanged(machine)
            || wait.lost_ms >= rollback_ms as f64
            || wait.stalled_ms >= bound_ms as f64 && !has_time;
        is_too_slow.then_some(machine)
    }
}
