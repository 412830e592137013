//! Checks a patch against the clock, since the model that chose it may be wrong.

use stencil_placement::Move;
use stencil_protocol::RankId;

use crate::Config;
use crate::measure::Window;

/// A patch is judged by at least this many windows.
const WINDOWS_MIN: f64 = 2.0;
/// A patch is reversed once it has lost this long, or twice its stall if that is more. A briefer
/// loss is more likely a passing disturbance.
const HARM_PROOF_MS: f64 = 250.0;

/// The job's speed over some windows.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    windows: f64,
    iterations: f64,
    wall_ms: f64,
    mean_ms: f64,
    peak_ms: f64,
    ungranted_ms: f64,
    /// Whether a checkpoint was being written in the last of them.
    is_saving: bool,
}

impl Pace {
    /// Adds a window, after scaling the weight of the earlier ones by `memory`.
    pub fn add(&mut self, window: &Window, memory: f64) {
        let count = window.iterations as f64;
        self.is_saving = window.has_saved;
        self.windows = memory * self.windows + 1.0;
        self.iterations = memory * self.iterations + count;
        self.wall_ms = memory * self.wall_ms + count * window.iteration_ms;
        self.mean_ms = memory * self.mean_ms + count * window.mean_ms;
        self.peak_ms = memory * self.peak_ms + count * window.peak_ms;
        self.ungranted_ms = memory * self.ungranted_ms + count * window.ungranted_ms;
    }

    /// The time that the windows cover.
    pub fn wall_ms(&self) -> f64 {
        self.wall_ms
    }

    pub fn iteration_ms(&self) -> f64 {
        self.wall_ms / self.iterations
    }

    /// The share of the time that an average core computed.
    pub fn utilisation(&self) -> f64 {
        self.mean_ms / self.wall_ms
    }

    /// The same for the busiest rank's cores.
    pub fn peak_utilisation(&self) -> f64 {
        self.peak_ms / self.wall_ms
    }

    /// The busiest rank's load over the mean.
    fn peak(&self) -> f64 {
        self.peak_ms / self.mean_ms
    }

    /// The share of the time that all ranks waited for the driver or the controller.
    pub fn ungranted(&self) -> f64 {
        self.ungranted_ms / self.wall_ms
    }
}

/// A patch whose effect has not been seen yet.
pub(super) struct Trial {
    /// The moves that would reverse it, each with the rank that the partition would leave. `None`
    /// if the patch is itself a reversal.
    reversal: Option<Vec<(RankId, Move)>>,
    /// The share of an iteration that it promised to save, and the stall that it causes.
    gain: f64,
    stall_ms: f64,
    /// False if the patch before this one was [`Verdict::Outdated`] too.
    may_be_followed: bool,
    before: Pace,
    after: Pace,
}

/// How a patch turned out. Nothing is to be moved for `pause_ms`, which keeps the time that the
/// patch has not yet won back within [`Config::waste_max`] of the job's.
pub(super) enum Verdict {
    /// It stays.
    Keep { pause_ms: f64 },
    /// The load is as uneven as before, so the costs have moved on. One more patch may follow at once.
    Outdated { pause_ms: f64 },
    /// It slowed the job, and `moves` reverse it. They get a trial of their own.
    Reverse {
        pause_ms: f64,
        moves: Vec<(RankId, Move)>,
        trial: Trial,
        before_ms: f64,
        after_ms: f64,
    },
    /// It was a reversal, and did not help. So something else had slowed the job.
    Misjudged,
}

impl Trial {
    /// Begins the trial of `moves`, each of which comes with the rank that the partition leaves.
    pub fn new(
        moves: &[(RankId, Move)],
        gain: f64,
        stall_ms: f64,
        before: Pace,
        may_be_followed: bool,
    ) -> Self {
        let back = |&(from, step): &(RankId, Move)| (step.to, Move { to: from, ..step });
        let reversal = Some(moves.iter().map(back).collect());
        Self { reversal, gain, stall_ms, may_be_followed, before, after: Pace::default() }
    }

    /// Takes a window from after the patch, and gives the verdict if there is enough evidence.
    pub fn judge(&mut self, window: &Window, config: &Config) -> Option<Verdict> {
        self.after.add(window, 1.0);
        if self.after.windows < WINDOWS_MIN {
            return None;
        }
        let (before_ms, after_ms) = (self.before.iteration_ms(), self.after.iteration_ms());
        // The job's own work may have changed meanwhile. Time and utilisation do not both mislead.
        let by_time = 1.0 - after_ms / before_ms;
        let by_utilisation = 1.0 - self.before.utilisation() / self.after.utilisation();
        // A checkpoint that began after the patch hides its effect.
        let is_obscured = window.has_saved && !self.before.is_saving;
        let saved = if is_obscured { self.gain / 2.0 } else { by_time.max(by_utilisation) };
        if self.reversal.is_none() && saved < self.gain / 4.0 {
            return Some(Verdict::Misjudged);
        }
        let is_as_uneven = self.after.peak() > config.urgent_change.max(0.9 * self.before.peak());
        if is_as_uneven && self.may_be_followed {
            let lost_ms = -by_time.min(0.0) * self.after.wall_ms;
            return Some(Verdict::Outdated {
                pause_ms: (self.stall_ms + lost_ms) / config.waste_max,
            });
        }
        if saved > -config.harm_min {
            let pause_ms = self.stall_ms / (saved.max(0.0) + config.waste_max);
            return Some(Verdict::Keep { pause_ms });
        }
        let gain = 1.0 - before_ms / after_ms;
        let lost_ms = gain * self.after.wall_ms;
        let moves = self.reversal.take_if(|_| lost_ms > HARM_PROOF_MS.max(2.0 * self.stall_ms))?;
        // About as much again is lost while the reversal waits behind the outstanding grants.
        let pause_ms = 2.0 * (self.stall_ms + lost_ms) / config.waste_max;
        let trial =
            Self { reversal: None, gain, before: self.after, after: Pace::default(), ..*self };
        Some(Verdict::Reverse { pause_ms, moves, trial, before_ms, after_ms })
    }
}
