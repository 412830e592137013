//! Takes back patches after which the tasks that they moved are far slower.
//!
//! A [trial](crate::trial) puts longer tasks down to a new load or a slow machine. But a partition may
//! cost more away from its first worker, and only moving it back can show that.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;
use stencil_placement::{Move, Rearrangement};
use stencil_protocol::RankId;

use crate::Situation;
use crate::trial::{NEW_PROBLEM, WATCHED_MIN_MS};
use crate::window::{Span, Window};

/// Iterations or loads that have grown by this factor are beyond the wander of shared machines.
const SLOWDOWN: f64 = 1.5;
/// This factor is enough if the job's work has grown by as much, and a receiver's far more.
const SMALL_SLOWDOWN: f64 = 1.1;
/// After a job's first retreat it is left alone for this many times as long as it has lost, in case a
/// receiver was only slow for a moment. After a later one, for so long that new tries cost under 2%.
const RESTS: [f64; 2] = [12.0, 100.0];

/// The way back to the placement from before the patches that have yet to pass a trial.
pub(crate) struct Retreat {
    before: Window,
    since_ms: f64,
    was_scattered: bool,
    ranks: Vec<RankId>,
    homes: BTreeMap<PartitionId, RankId>,
    receivers: BTreeSet<RankId>,
}

/// A time after a retreat in which nothing is moved.
pub(crate) struct Rest {
    until_ms: f64,
    peak_ms: f64,
}

impl Retreat {
    pub fn new(before: Window, now: &Situation) -> Self {
        Self {
            before,
            since_ms: now.time_ms,
            was_scattered: now.placement.is_scattered(),
            ranks: now.placement.ranks().collect(),
            homes: BTreeMap::new(),
            receivers: BTreeSet::new(),
        }
    }

    pub fn on_patch(&mut self, patch: &Rearrangement, reversal: &Rearrangement) {
        self.receivers.extend(patch.moves.iter().map(|it| it.to));
        for back in &reversal.moves {
            self.homes.entry(back.partition).or_insert(back.to);
        }
    }

    /// The share of an iteration that is lost, if the job has been worse off throughout `after`, and
    /// no rank but the receivers has more to do. A checkpoint excuses it.
    pub fn harm(&self, after: &Span, now: &Situation) -> Option<f64> {
        let (before, whole) = (&self.before, &after.whole);
        let has_grown = |&rank: &RankId| whole.load_ms(rank) > SLOWDOWN * before.load_ms(rank);
        let is_blamed = now.time_ms > self.since_ms + WATCHED_MIN_MS
            && (whole.saving_ms == 0.0 || before.saving_ms > 0.0)
            && now.placement.ranks().eq(self.ranks.iter().copied())
            && now.placement.ranks().filter(has_grown).all(|it| self.receivers.contains(&it));
        let growth = whole.mean_load_ms() / before.mean_load_ms();
        // With so plain a sign, a small loss counts too. It would stay, and later patches add to it.
        let is_plain = growth > SMALL_SLOWDOWN && self.receivers.iter().any(has_grown);
        let are_tasks_longer =
            is_plain || growth.max(whole.peak_ms() / before.peak_ms()) > NEW_PROBLEM;
        let slowdown = if is_plain { SMALL_SLOWDOWN } else { SLOWDOWN };
        let faster_ms = after.halves_ms[0].min(after.halves_ms[1]);
        let by_clock = (are_tasks_longer && faster_ms > slowdown * before.iteration_ms())
            .then(|| 1.0 - before.iteration_ms() / faster_ms);
        // A job's first iterations can be slow by the clock, which hides a loss. Task time shows it.
        let by_load = (is_plain && after.peak_ms() > slowdown * before.peak_ms())
            .then(|| after.gain(after.peak_ms(), before.peak_ms()));
        by_clock.or(by_load).filter(|_| is_blamed)
    }

    /// The patch that goes back, and the rest that follows it.
    pub fn carry_out(self, harm: f64, is_first: bool, now: &Situation) -> (Rearrangement, Rest) {
        let moves = self.homes.into_iter().map(|(partition, to)| Move { partition, to });
        let is_away = |it: &Move| now.placement.owner(it.partition).is_some_and(|at| at != it.to);
        let (moves, scatters) = (moves.filter(is_away).collect(), Some(self.was_scattered));
        let lost_ms = harm * (now.time_ms - self.since_ms);
        let until_ms = now.time_ms + RESTS[usize::from(!is_first)] * lost_ms;
        let patch = Rearrangement { moves, scatters, measured: true, ..Rearrangement::default() };
        (patch, Rest { until_ms, peak_ms: self.before.peak_ms() })
    }
}

impl Rest {
    /// It does not cover a job that is far slower under the old placement too, which is a new problem.
    pub fn covers(&self, span: &Span, now: &Situation) -> bool {
        now.time_ms < self.until_ms && span.peak_ms() < SLOWDOWN * self.peak_ms
    }
}
