//! Judges a patch by the clock.

use stencil_placement::Rearrangement;

use crate::window::{Span, Window};

/// The share of a job's time that may go to patches which turn out to save nothing.
const WASTE_MAX: f64 = 0.01;
/// A patch is watched for at least this long, and as long as the imbalance was,
const WATCHED_MIN_MS: f64 = 400.0;
/// and is not undone before it has lost this much time.
const LOSS_MIN_MS: f64 = 50.0;
/// If the busiest rank's load is this many times what was expected, that is a new problem.
const NEW_PROBLEM: f64 = 1.35;

/// The account of the last patch. It begins in debt by the patch's stall, and each window adds the
/// time that was saved. No other patch is made until the debt is paid, which bounds the harm that
/// the balancer can do. If the patch loses as much time again as its stall, it is undone.
#[derive(Default)]
pub(crate) struct Trial {
    /// The job before the patch.
    before: Window,
    /// The plan that undoes the patch, unless that has been done.
    reversal: Option<Rearrangement>,
    pub stall_ms: f64,
    /// The time since the patch, and how much less that is than it would have been without it.
    watched_ms: f64,
    saved_ms: f64,
    /// How much less task time the busiest rank has had meanwhile than it would have had.
    relieved_ms: f64,
    /// The busiest rank's load before the patch, and what it should be now.
    before_ms: f64,
    expected_ms: f64,
}

impl Trial {
    /// The trial of a patch that was made for the imbalance of `span`.
    pub fn new(span: Span, expected_ms: f64, reversal: Rearrangement, stall_ms: f64) -> Self {
        let (before_ms, before, reversal) = (span.peak_ms(), span.whole, Some(reversal));
        Self { before, reversal, stall_ms, before_ms, expected_ms, ..Self::default() }
    }

    /// Counts a window after the patch. Returns a plan and its reason if the patch must be undone.
    pub fn on_window(&mut self, window: &Window) -> Option<(Rearrangement, String)> {
        // If tasks have become longer, iterations would have too.
        let growth = (window.mean_load_ms() / self.before.mean_load_ms()).max(1.0);
        let (without_ms, with_ms) = (self.before.iteration_ms() * growth, window.iteration_ms());
        // A checkpoint would have cost time without the patch too. So would a machine that has
        // turned slow, if undoing would give it more work, or would bring back a still higher load.
        let (rank, load_ms) = (window.busiest(), window.load_ms(window.busiest()));
        let undoing_hurts = self.before.relative_load(rank) > 1.0 || load_ms < self.before_ms;
        let is_slowed = self.is_outdated(load_ms) && undoing_hurts;
        let is_excused = is_slowed || (window.saving_ms > 0.0 && self.before.saving_ms == 0.0);
        self.watched_ms += window.wall_ms;
        if self.reversal.is_some() && (with_ms < without_ms || !is_excused) {
            self.saved_ms += (without_ms - with_ms) * window.iterations;
            self.relieved_ms += (self.before_ms * growth - load_ms) * window.iterations;
        }
        // The clock is compared with a few moments that may have been calm, while the imbalance that
        // undoing brings back is certain. So the loss must also outweigh the time that was seen lost
        // to it before the patch, and the relief that has been measured since.
        let seen_ms = self.before.wall_ms * (self.before_ms / self.expected_ms - 1.0);
        let evidence_ms = seen_ms.max(self.relieved_ms);
        let is_harm = -self.saved_ms > self.stall_ms.max(LOSS_MIN_MS).max(evidence_ms);
        let reversal = self.reversal.take_if(|_| is_harm && self.watched_ms >= WATCHED_MIN_MS)?;
        self.stall_ms *= 2.0;
        self.expected_ms = self.before_ms;
        let reason = format!(
            "balancing: undoing the last {} moves, which have lost {:.0} ms in {:.0} ms",
            reversal.moves.len(),
            -self.saved_ms,
            self.watched_ms,
        );
        Some((reversal, reason))
    }

    /// Whether the patch has paid for itself, or has been given the time to.
    pub fn is_over(&self) -> bool {
        let allowance_ms = WASTE_MAX * self.watched_ms;
        let is_watched = self.watched_ms >= WATCHED_MIN_MS.max(self.before.wall_ms);
        is_watched && self.saved_ms + allowance_ms >= self.stall_ms
    }

    /// Whether the busiest rank has so much more load than expected that a new plan need not wait.
    pub fn is_outdated(&self, load_ms: f64) -> bool {
        load_ms > NEW_PROBLEM * self.expected_ms
    }
}
