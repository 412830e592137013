//! Estimates how few workers a job could run on at nearly its present speed.

use super::trial::Pace;
use crate::{Config, Situation};

/// The estimate needs this much evidence.
const EVIDENCE_MS: f64 = 3e3;
/// An iteration is modelled as a norm of its compute time and its waiting, since they overlap in
/// part. This exponent fits the ocean on 56 and on 32 machines (`journal/measured-balancer.md`).
const OVERLAP: f64 = 3.0;
/// Fewer workers are mentioned only if they are at most this share of the present ones.
const SHARE_MAX: f64 = 0.8;
/// The share of a worker's memory that its partitions may fill. Checkpoints copy them.
const MEMORY_SHARE_MAX: f64 = 0.5;

/// A smaller allocation on which a job would run nearly as fast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Width {
    /// How many workers it has.
    pub workers: u32,
    /// How much longer an iteration would take, in percent.
    pub slowdown_percent: u32,
}

pub(super) fn estimate(pace: &Pace, now: &Situation, config: &Config) -> Option<Width> {
    if pace.wall_ms() < EVIDENCE_MS {
        return None;
    }
    // All times are shares of the present iteration. Waiting for the driver overlaps with nothing.
    let (present, serial) = (now.placement.ranks().len(), pace.ungranted().min(1.0));
    let waiting = ((1.0 - serial).powf(OVERLAP) - pace.peak_utilisation().powf(OVERLAP)).max(0.0);
    let time_on = |workers: usize| {
        let load = pace.utilisation() * present as f64 / workers as f64;
        serial + (load.max(pace.peak_utilisation()).powf(OVERLAP) + waiting).powf(1.0 / OVERLAP)
    };
    let capacity = now.placement.capacity(now.placement.ranks().next()?);
    let fits = |workers| {
        capacity.holds((now.state_bytes as f64 / MEMORY_SHARE_MAX) as u64 / workers as u64)
    };
    let is_enough =
        |&workers: &usize| fits(workers) && time_on(workers) <= 1.0 + config.narrowing_slowdown;
    let workers = (1..=(SHARE_MAX * present as f64) as usize).find(is_enough)?;
    let slowdown_percent = ((time_on(workers) - 1.0) * 100.0).round() as u32;
    Some(Width { workers: workers as u32, slowdown_percent })
}
