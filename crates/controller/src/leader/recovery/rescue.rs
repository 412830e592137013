//! Decides whether a rollback waits for the pending checkpoint (`journal/rescuing-a-save.md`).
//!
//! This only chooses when to roll back. The checkpoint is acknowledged as any other is, and a rollback
//! always goes to an acknowledged one. So a wrong guess here costs time, and nothing else.

use stencil_model::PartitionId;
use stencil_protocol::RankId;

use crate::leader::Turn;
use crate::leader::job::Ranks;
use crate::state::Job;

/// A job must get further within 60 s of a fault (`docs/promises.md`), and a restore follows the wait.
const WAIT_MS_MAX: u64 = 40_000;
/// The copies that are left take this many times as long as the first, half of which stayed at home.
const SLOWDOWN: f64 = 2.0;

/// A pending checkpoint that needs nothing more of the lost ranks, unless it is their packs.
pub struct Rescue {
    /// The partitions of those ranks.
    orphans: Vec<PartitionId>,
    /// For how long a rollback has been called for.
    waited_ms: u64,
}

impl Rescue {
    /// A rank's report that it has passed the checkpoint comes with its values and uses of files.
    pub fn of(
        job: &Job,
        ranks: &Ranks,
        lost: impl Iterator<Item = RankId>,
        waited_ms: u64,
    ) -> Option<Self> {
        let pending = job.checkpoints.pending.as_ref()?;
        let orphans = lost.flat_map(|id| job.placement.partitions(id)).copied();
        (pending.until <= ranks.finished().max(job.run.committed)
            && !job.has_withheld_answer_before(pending.mark.statement))
        .then(|| Self { orphans: orphans.collect(), waited_ms })
    }

    /// Whether the checkpoint can be finished in less time than its work would take to repeat. That
    /// work began no earlier than `idle_ms`, by the wall clock.
    pub fn is_worthwhile(&self, idle_ms: u64, turn: &Turn) -> bool {
        let Turn { job, now, .. } = *turn;
        let checkpoints = &job.checkpoints;
        // A new leader has yet to learn where the copies are.
        let shortfall = match now.has_heard_all() {
            true => turn.inventory.shortfall(&checkpoints.manifest, &self.orphans),
            false => Some(0.0),
        };
        checkpoints.pending.as_ref().zip(shortfall).is_some_and(|(pending, shortfall)| {
            let rest_ms =
                SLOWDOWN * shortfall * now.wall_ms.saturating_sub(pending.began_ms) as f64;
            let since_ms = checkpoints.saved.as_ref().map_or(0, |it| it.began_ms);
            let work_ms =
                pending.began_ms.saturating_sub(since_ms.max(job.run.placed_ms).max(idle_ms));
            self.waited_ms.max(rest_ms as u64) < work_ms.min(WAIT_MS_MAX)
        })
    }
}
