//! Judges a patch by the clock.
//!
//! On shared machines the time of an iteration wanders by tens of percent under any placement, and
//! undoing a good patch costs far more than keeping a poor one. So a patch is judged once, after
//! seconds, and has the benefit of every doubt.

use crate::plan::Plan;
use crate::window::Span;

/// A patch is watched for at least this long, and for this many times as long as its stall.
pub(crate) const WATCHED_MIN_MS: f64 = 2000.0;
const WATCHED_STALLS: f64 = 4.0;
/// If the busiest rank's load is this many times what was expected, that is a new problem.
pub(crate) const NEW_PROBLEM: f64 = 1.25;

/// A patch that has not been judged yet.
pub(crate) struct Trial {
    pub plan: Plan,
    /// The imbalance that it was made for.
    pub before: Span,
    pub stall_ms: f64,
}

impl Trial {
    /// Whether the time since the patch, which `after` covers, is enough to judge it.
    pub fn is_due(&self, after: &Span) -> bool {
        after.is_everything
            && after.whole.wall_ms > WATCHED_MIN_MS.max(WATCHED_STALLS * self.stall_ms)
    }

    /// The share of an iteration that the patch has saved, in the faster half of the time since.
    /// The first half also pays for new connections and fresh memory.
    pub fn gain(&self, after: &Span) -> f64 {
        // If tasks have become longer, iterations would have too.
        let (before, faster_ms) = (&self.before.whole, after.halves_ms[0].min(after.halves_ms[1]));
        let growth = (after.whole.mean_load_ms() / before.mean_load_ms()).max(1.0);
        1.0 - faster_ms / (growth * before.iteration_ms())
    }

    /// The share of an iteration that the patch has surely lost. It is negative if that is in doubt.
    pub fn harm(&self, after: &Span) -> f64 {
        // The clock is compared with a few moments that may have been calm, while the imbalance that
        // undoing brings back is certain. So the loss must exceed the busiest rank's relief.
        let (before, now) = (&self.before.whole, &after.whole);
        let relief = (self.before.peak_ms() - now.peak_ms()) / before.iteration_ms();
        // A checkpoint or a machine that has turned slow would have cost time without the patch too.
        let is_excused = self.is_outdated(now.peak_ms()) && relief < 0.0
            || now.saving_ms > 0.0 && before.saving_ms == 0.0;
        if is_excused { -1.0 } else { -self.gain(after) - relief.max(0.0) }
    }

    /// Whether the busiest rank has so much more load than expected that a new plan need not wait.
    pub fn is_outdated(&self, load_ms: f64) -> bool {
        load_ms > NEW_PROBLEM * self.plan.after_ms
    }
}
