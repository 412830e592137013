//! Judges a patch by the clock.

use stencil_placement::Rearrangement;

use crate::window::Window;

/// The share of a job's time that may go to patches which turn out to save nothing.
const WASTE_MAX: f64 = 0.015;
/// A patch is watched for at least this long,
const WATCHED_MIN_MS: f64 = 400.0;
/// and is not undone before it has lost this much time.
const LOSS_MIN_MS: f64 = 50.0;
/// A rise of the busiest rank's load by this factor is a new problem, which need not wait.
const NEW_PROBLEM: f64 = 1.2;

/// The account of the last patch. It begins in debt by the patch's stall, and each window adds the
/// time that was saved. No other patch is made until the debt is paid, which bounds the harm that
/// the balancer can do. If the patch loses as much time again as its stall, it is undone.
pub(crate) struct Trial {
    /// The job before the patch.
    before: Window,
    /// The plan that undoes the patch, unless that has been done.
    reversal: Option<Rearrangement>,
    stall_ms: f64,
    /// The time since the patch, and how much less that is than it would have been without it.
    watched_ms: f64,
    saved_ms: f64,
    /// The busiest rank's load before the patch, and at the first look after it.
    load_before_ms: f64,
    load_after_ms: Option<f64>,
}

impl Trial {
    pub fn new(before: Window, load_ms: f64, reversal: Rearrangement, stall_ms: f64) -> Self {
        Self {
            before,
            reversal: Some(reversal),
            stall_ms,
            watched_ms: 0.0,
            saved_ms: 0.0,
            load_before_ms: load_ms,
            load_after_ms: None,
        }
    }

    /// Counts a window after the patch. Returns a plan and its reason if the patch must be undone.
    pub fn on_window(&mut self, window: &Window) -> Option<(Rearrangement, String)> {
        // If tasks have become longer, iterations would have too.
        let growth = (window.mean_load_ms() / self.before.mean_load_ms()).max(1.0);
        let saved_ms =
            (self.before.iteration_ms() * growth - window.iteration_ms()) * window.iterations;
        let is_disturbed = window.has_saved && !self.before.has_saved;
        let is_undone = self.reversal.is_none();
        self.watched_ms += window.wall_ms;
        if !is_undone && (saved_ms > 0.0 || !is_disturbed) {
            self.saved_ms += saved_ms;
        }
        let has_harmed = -self.saved_ms > self.stall_ms.max(LOSS_MIN_MS);
        let reversal =
            self.reversal.take_if(|_| has_harmed && self.watched_ms >= WATCHED_MIN_MS)?;
        self.stall_ms *= 2.0;
        self.load_after_ms = Some(self.load_before_ms);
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
        self.watched_ms >= WATCHED_MIN_MS && self.saved_ms + allowance_ms >= self.stall_ms
    }

    /// Whether the busiest rank's load has risen so far since the patch that another may be made.
    pub fn is_outdated(&mut self, load_ms: f64) -> bool {
        load_ms > NEW_PROBLEM * *self.load_after_ms.get_or_insert(load_ms)
    }
}
