//! What a job's saves have taken, paused and beside its work (`journal/pausing.md`).
//!
//! A save measures only the way in which it was made. So the other way's measurement expires, and a
//! hopeful estimate takes its place, which has that way tried again if it could be the cheaper.

use serde::{Deserialize, Serialize};
use stencil_protocol::ASSUMED_BYTES_PER_MS;

use super::Load;

/// A save takes this many times as long beside a running job as in a pause, at the least and at the most.
const SLOWDOWN: (f64, f64) = (1.3, 2.0);
/// No measurement outlasts this many saves of the other kind.
const TRUST_SAVES_MAX: u32 = 32;
/// The weight of the newest measurement of the cost.
const SMOOTHING: f64 = 0.3;

/// One save.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SaveTiming {
    pub is_paused: bool,
    /// From when the workers came to its order, to its acknowledgement.
    pub duration_ms: u64,
    /// The [`Load::machine_bytes`] that it saved.
    pub bytes: u64,
    /// The progress that it took from a job that ran beside it. Noise can make it negative.
    pub cost_ms: Option<i64>,
}

/// The measurements that a [`Schedule`](super::Schedule) goes by. They are logged for the next leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SaveTimings {
    latest: Option<SaveTiming>,
    /// The latest of the other kind, until it expires.
    rival: Option<SaveTiming>,
    /// How many saves in a row have been of one kind.
    streak: u32,
    /// The streak that ends the rival. It doubles with each change of kind, so trials that lose grow rare.
    trust: u32,
}

impl SaveTimings {
    pub(super) fn record(&mut self, mut save: SaveTiming) {
        if let (Some(old), Some(new)) = (self.cost_ms(), &mut save.cost_ms) {
            *new = (old + SMOOTHING * (*new as f64 - old)) as i64;
        }
        match self.latest {
            Some(old) if old.is_paused != save.is_paused => {
                (self.rival, self.streak) = (Some(old), 0);
                self.trust = (2 * self.trust).clamp(1, TRUST_SAVES_MAX);
            }
            old => save.cost_ms = save.cost_ms.or(old.and_then(|it| it.cost_ms)),
        }
        (self.latest, self.streak) = (Some(save), self.streak.saturating_add(1));
        self.rival.take_if(|_| self.streak >= self.trust);
        if self.streak > self.trust {
            self.trust = 0;
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.latest.is_none()
    }

    /// How long the job would stand still for its next save.
    pub(super) fn paused_ms(&self, load: &Load) -> u64 {
        let hope = || Some((self.forecast_ms(false, load)? as f64 / SLOWDOWN.1) as u64);
        let guess = load.machine_bytes / ASSUMED_BYTES_PER_MS;
        self.forecast_ms(true, load).or_else(hope).unwrap_or(guess)
    }

    /// How long its next save would take beside it.
    pub(super) fn beside_ms(&self, load: &Load) -> u64 {
        let hope = || (self.paused_ms(load) as f64 * SLOWDOWN.0) as u64;
        self.forecast_ms(false, load).unwrap_or_else(hope)
    }

    /// How long it would take if it were of the same kind as the latest.
    pub(super) fn latest_ms(&self, load: &Load) -> u64 {
        let is_paused = self.latest.is_none_or(|it| it.is_paused);
        if is_paused { self.paused_ms(load) } else { self.beside_ms(load) }
    }

    /// The progress that recent saves beside the job took from it.
    pub(super) fn cost_ms(&self) -> Option<f64> {
        Some(self.of_kind(false)?.cost_ms? as f64)
    }

    fn forecast_ms(&self, is_paused: bool, load: &Load) -> Option<u64> {
        let SaveTiming { duration_ms, bytes, .. } = self.of_kind(is_paused)?;
        Some(duration_ms + load.machine_bytes.saturating_sub(bytes) / ASSUMED_BYTES_PER_MS)
    }

    fn of_kind(&self, is_paused: bool) -> Option<SaveTiming> {
        self.latest.into_iter().chain(self.rival).find(|it| it.is_paused == is_paused)
    }
}
