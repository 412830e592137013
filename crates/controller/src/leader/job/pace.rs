//! Chooses the size of grants, how many are outstanding (`journal/grants.md`), and how often they
//! are committed (`journal/quiet-control.md`).

use std::collections::VecDeque;

use stencil_checkpoint::binding_cap_ms;
use stencil_protocol::Position;

use crate::state::{Horizon, Job};

/// Grants are sized by count, so that traffic per iteration does not depend on how long one takes.
const GRANT_BLOCKS_MIN: u64 = 8;
const GRANT_BLOCKS_MAX: u64 = 64;
const WORKERS_PER_GRANT_BLOCK: u64 = 50;
/// Patches and checkpoints wait for every outstanding grant, so slow blocks get smaller ones.
const GRANT_US_MAX: u64 = 2_000_000;
/// While a patch is expected, grants last this long, but shrink by no more than this factor.
const SHORT_GRANT_US: u64 = 50_000;
const SHORT_GRANT_DIVISOR: u64 = 4;
/// Workers hold this many grants and this much work at least, so that they never wait for the log.
const GRANTS_AHEAD_MIN: u64 = 3;
const AHEAD_US_MIN: u64 = 200_000;
/// Commits can be this far apart, which leaves workers at least half of that work in hand.
const COMMIT_INTERVAL_US: u64 = AHEAD_US_MIN / 2;
const AHEAD_BLOCKS_MAX: u64 = 4096;
/// A block begins up to twice the horizon after its lease does. So a horizon that takes no more than
/// this share of the cap's room leaves as much again for blocks that slow down, before any is recalled.
const LEASE_ROOM_DIVISOR: u64 = 4;
/// Speed is measured over this many commits or this long, whichever is more.
const SAMPLES_MIN: usize = 8;
const SAMPLE_SPAN_US: u64 = 100_000;
/// Grants that were finished while nobody led are reported in a burst, which looks like speed. So
/// an inherited horizon does not grow until those commits have left the samples.
const COMMITS_DOUBTED: u64 = GRANTS_AHEAD_MIN + SAMPLES_MIN as u64;

/// Measures how fast an attempt goes.
#[derive(Default)]
pub struct Pacer {
    /// When each recent commit was proposed, and the count of blocks that it reached.
    samples: VecDeque<(u64, u64)>,
    log_latency_us: u64,
    horizon: Option<Horizon>,
    /// For how many more commits the horizon may not grow.
    doubted: u64,
    /// Commits can wait while workers have this many blocks left to run.
    reserve_blocks: Option<u64>,
}

impl Pacer {
    /// A log that shares its disk with a save stalls again and again, between quick writes. So the
    /// estimate rises at once, and falls slowly (`journal/one-quiet-host.md`).
    pub fn on_logged(&mut self, latency_us: u64) {
        self.log_latency_us = latency_us.max((15 * self.log_latency_us + latency_us) / 16);
    }

    /// The time that one block takes, once two commits have shown it.
    pub fn block_us(&self) -> Option<u64> {
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        Some((last.0 - first.0).checked_div(last.1 - first.1)?.max(1))
    }

    /// The same by the latest two commits alone, which show a slowdown sooner.
    pub fn latest_block_us(&self) -> Option<u64> {
        let mut latest = self.samples.iter().rev();
        let (last, before) = (latest.next()?, latest.next()?);
        (last.0 - before.0).checked_div(last.1 - before.1)
    }

    /// Whether the orders before `finished` can be left for a later commit, at no cost to workers.
    pub fn can_wait(&self, job: &Job, now_us: u64, finished: Position) -> bool {
        let (run, Some(&(proposed_us, proposed))) = (&job.run, self.samples.back()) else {
            return false;
        };
        // The next patch, and a checkpoint's acknowledgement, wait for these commits.
        let committed = run.committed_mark.statement;
        let is_awaited = run.patched > run.committed
            || job.checkpoints.pending.as_ref().is_some_and(|cut| cut.mark.statement > committed);
        if now_us - proposed_us >= COMMIT_INTERVAL_US || is_awaited {
            return false;
        }
        let unfinished = run.batches.partition_point(|batch| batch.until <= finished);
        let Some(last) = unfinished.checked_sub(1).map(|index| &run.batches[index]) else {
            return false;
        };
        // A commit that is still on its way will let out as many blocks as it commits.
        let waiting = last.mark.blocks.saturating_sub(proposed);
        let left = run.blocks_ahead().saturating_sub(waiting);
        // With nothing more to grant, as at the end of a loop, each commit takes half of the rest.
        let is_all_granted = run.sequenced == job.history.head;
        let is_early = is_all_granted && run.sequenced.blocks - last.mark.blocks > waiting;
        is_early || self.reserve_blocks.is_some_and(|reserve| left >= reserve)
    }

    /// The horizon to log with a commit that reaches this count of blocks, with this much progress
    /// unsaved. It is short if the caller `expects_patch`.
    pub fn advance(
        &mut self,
        job: &Job,
        now_us: u64,
        blocks: u64,
        unsaved_ms: u64,
        expects_patch: bool,
    ) -> Horizon {
        if self.horizon.is_none() && job.run.horizon.is_some() {
            self.doubted = COMMITS_DOUBTED;
        }
        let before = *self.horizon.get_or_insert(job.horizon());
        let timed = self.samples.back().map_or(job.run.committed_mark.blocks, |last| last.1);
        if blocks <= timed {
            return before;
        }
        self.doubted = self.doubted.saturating_sub(u64::from(!self.samples.is_empty()));
        // A pause for a save is no block's time. Slow blocks would call for the next pause at once.
        if job.has_paused_for(job.checkpoints.manifest.saved()) || job.is_paused_for_save() {
            let gap_us = self.samples.back().map_or(0, |last| now_us - last.0);
            let paused_us = gap_us.saturating_sub(unsaved_ms.saturating_mul(1000));
            self.samples.iter_mut().for_each(|sample| sample.0 += paused_us);
        }
        self.samples.push_back((now_us, blocks));
        while self.samples.len() > SAMPLES_MIN && now_us - self.samples[1].0 >= SAMPLE_SPAN_US {
            self.samples.pop_front();
        }
        // The blocks before one of a new kind say nothing of those after it.
        let is_stale = |count| job.run.untimed_from.is_some_and(|from| count <= from);
        while self.samples.len() > 2 && is_stale(self.samples[0].1) {
            self.samples.pop_front();
        }
        let Some(block_us) = self.block_us() else { return before };

        let workers = job.allocation.iter().len() as u64;
        let by_count =
            (workers / WORKERS_PER_GRANT_BLOCK).clamp(GRANT_BLOCKS_MIN, GRANT_BLOCKS_MAX);
        let grant_us = GRANT_US_MAX
            .min(job.spec.work_lost_max_ms.unwrap_or(u64::MAX).saturating_mul(1000) / 12);
        let short = (SHORT_GRANT_US / block_us).max(by_count / SHORT_GRANT_DIVISOR);
        let by_count = if expects_patch { by_count.min(short) } else { by_count };
        let mut grant = by_count.min(grant_us / block_us).max(1);
        let by_time = AHEAD_US_MIN.max(4 * self.log_latency_us) / block_us;
        let reserve_us = (AHEAD_US_MIN - COMMIT_INTERVAL_US).max(4 * self.log_latency_us);
        let reserve = (reserve_us / block_us).min(AHEAD_BLOCKS_MAX / 2);
        self.reserve_blocks = Some(reserve.max(GRANTS_AHEAD_MIN * grant));
        // It at most doubles, since a few quick blocks say little about those that follow.
        let ahead = by_time.min(2 * u64::from(before.ahead_blocks)).min(AHEAD_BLOCKS_MAX);
        let mut ahead = ahead.max(GRANTS_AHEAD_MIN * grant);
        // The checkpoint that a cap needs waits behind all grants. So they last at most half the cap,
        // and grow by one block for each that is timed, in case the first were only the job's set-up.
        // Leased ones must also fit the room that the cap has left.
        if let Some((cap_ms, unleased)) = binding_cap_ms(&job.spec).zip(job.blocks_beyond_cap()) {
            let room_us = cap_ms.saturating_sub(unsaved_ms).saturating_mul(1000);
            let slow_start = u64::from(before.ahead_blocks) + blocks - timed;
            let most = unleased.max(room_us / LEASE_ROOM_DIVISOR / block_us);
            grant = grant.min(most / GRANTS_AHEAD_MIN).max(1);
            ahead = ahead.min(most).min(cap_ms.saturating_mul(500) / block_us).clamp(1, slow_start);
        }
        let mut horizon =
            Horizon { grant_blocks: grant.min(ahead) as u32, ahead_blocks: ahead as u32 };
        if self.doubted > 0 {
            horizon.grant_blocks = horizon.grant_blocks.min(before.grant_blocks);
            horizon.ahead_blocks = horizon.ahead_blocks.min(before.ahead_blocks);
        }
        *self.horizon.insert(horizon)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_of_the_log_outlasts_a_few_quick_writes_but_not_many() {
        let mut pacer = Pacer::default();
        let mut after = |count, latency_us| {
            (0..count).for_each(|_| pacer.on_logged(latency_us));
            4 * pacer.log_latency_us
        };
        after(1, 500_000);
        assert!(after(10, 2_000) > 1_000_000);
        assert!(after(30, 2_000) < AHEAD_US_MIN);
    }
}
