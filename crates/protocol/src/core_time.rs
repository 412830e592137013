//! Where the core-time that a job holds has gone.

use serde::{Deserialize, Serialize};

/// Core-microseconds by use. Together they are all that the job has held since it left the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreTime {
    /// In tasks, the first time that they ran.
    pub tasks: u64,
    /// Stalled by a failure, or running again what it undid.
    pub recovery: u64,
    /// Held in reserve.
    pub spares: u64,
    /// With no work granted, since the driver or the controller was not ahead.
    pub control: u64,
    /// Idle because the busiest worker had more task time.
    pub imbalance: u64,
    /// The slowdown while a checkpoint or a move was in flight.
    pub checkpoints_and_moves: u64,
    /// The rest: waiting for halos and reductions, and sending and receiving them.
    pub network: u64,
}

impl CoreTime {
    /// Each use by name, the useful one first.
    pub fn parts(&self) -> [(&'static str, u64); 7] {
        [
            ("tasks", self.tasks),
            ("recovery", self.recovery),
            ("spares", self.spares),
            ("control", self.control),
            ("imbalance", self.imbalance),
            ("checkpoints_and_moves", self.checkpoints_and_moves),
            ("network", self.network),
        ]
    }

    /// All of it.
    pub fn total(&self) -> u64 {
        self.parts().iter().fold(0, |sum, part| sum.saturating_add(part.1))
    }

    /// Combines each use with the same one of `other`.
    #[must_use]
    pub fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            tasks: combine(self.tasks, other.tasks),
            recovery: combine(self.recovery, other.recovery),
            spares: combine(self.spares, other.spares),
            control: combine(self.control, other.control),
            imbalance: combine(self.imbalance, other.imbalance),
            checkpoints_and_moves: combine(self.checkpoints_and_moves, other.checkpoints_and_moves),
            network: combine(self.network, other.network),
        }
    }

    /// Every use times `factor`.
    #[must_use]
    pub fn scaled(self, factor: f64) -> Self {
        self.zip(self, |part, _| (part as f64 * factor) as u64)
    }
}

impl std::ops::Add for CoreTime {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl std::ops::Sub for CoreTime {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, u64::saturating_sub)
    }
}
