//! What the balancer has done, and how that turned out.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::PartitionId;

use super::Reading;
use crate::{MemberId, Placement, Rearrangement};

/// The smallest share of the run time that is worth a patch.
const GAIN_MIN: f64 = 0.01;
/// A patch has let us down if it brought less than this much of the gain that it promised.
const PROMISE_KEPT: f64 = 0.25;
/// Each doubt adds this to the gain that the next patch must promise,
const GAIN_PER_DOUBT: f64 = 0.01;
/// and doubles how long the load must have been uneven, from this.
const PERSISTENCE_MS: u64 = 250;
const DOUBTS_MAX: u32 = 6;
/// One doubt is forgotten in this time.
const DOUBT_LIFE_MS: u64 = 120_000;
/// When the busiest member idles more than this, the job is partly waiting for something else,
const IDLE_USUAL: f64 = 0.08;
/// and a patch must promise this share of the rest as well.
const IDLE_WEIGHT: f64 = 0.3;
/// A patch must also promise this share of what machines have lately lost in spells, since the
/// imbalance may be one more of them.
const SPELL_WEIGHT: f64 = 0.3;
const SPELL_HALF_LIFE_MS: f64 = 60e3;

#[derive(Default)]
pub(super) struct Record {
    /// The latest patch, until its effect has been seen.
    trial: Option<Trial>,
    pub patched_at_ms: Option<u64>,
    /// Rises with each patch that lets us down, and falls with each that does not.
    doubts: u32,
    doubted_at_ms: u64,
    /// The share of its speed that a machine lost in the worst recent spell.
    spell: f64,
    spell_at_ms: u64,
    /// Where each partition that we have moved was at first.
    origins: BTreeMap<PartitionId, MemberId>,
}

/// What a patch should bring about.
pub(super) struct Trial {
    pub members: BTreeSet<MemberId>,
    /// A peak above this means that it did not even out the load.
    pub peak_max: f64,
    /// A utilisation below this means that it did not speed up the job.
    utilisation_min: f64,
}

impl Record {
    pub fn on_patch(
        &mut self,
        now_ms: u64,
        reading: &Reading,
        gain: f64,
        plan: &Rearrangement,
        placement: &Placement,
    ) {
        let mut members = BTreeSet::new();
        self.origins.retain(|&partition, _| placement.owner(partition).is_some());
        for step in &plan.moves {
            let Some(from) = placement.owner(step.partition) else { continue };
            members.extend([from, step.to]);
            if *self.origins.entry(step.partition).or_insert(from) == step.to {
                self.origins.remove(&step.partition);
            }
        }
        let peak_max = reading.peak * (1.0 - gain * PROMISE_KEPT);
        let utilisation_min = reading.utilisation / (1.0 - gain * PROMISE_KEPT);
        self.trial = Some(Trial { members, peak_max, utilisation_min });
        self.patched_at_ms = Some(now_ms);
    }

    /// Judges the latest patch by the first reading after it, and returns its trial.
    pub fn judge(&mut self, now_ms: u64, reading: &Reading) -> Option<Trial> {
        let trial = self.trial.take()?;
        let doubts = self.doubts(now_ms);
        self.doubts = if reading.utilisation < trial.utilisation_min {
            (doubts + 1).min(DOUBTS_MAX)
        } else {
            doubts.saturating_sub(1)
        };
        self.doubted_at_ms = now_ms;
        Some(trial)
    }

    pub fn on_spell(&mut self, now_ms: u64, lost: f64) {
        (self.spell, self.spell_at_ms) = (lost.max(self.spell(now_ms)), now_ms);
    }

    pub fn origin(&self, partition: PartitionId) -> Option<MemberId> {
        self.origins.get(&partition).copied()
    }

    /// How long some member must have stood out before anything is moved.
    pub fn persistence_ms(&self, now_ms: u64) -> u64 {
        (PERSISTENCE_MS << self.doubts(now_ms)) - PERSISTENCE_MS
    }

    /// The share of each iteration that a patch must promise to save.
    pub fn gain_min(&self, now_ms: u64, reading: &Reading) -> f64 {
        let waiting = (1.0 - reading.peak * reading.utilisation - IDLE_USUAL).max(0.0);
        GAIN_MIN
            + 2.0 * reading.noise
            + IDLE_WEIGHT * waiting
            + SPELL_WEIGHT * self.spell(now_ms)
            + GAIN_PER_DOUBT * f64::from(self.doubts(now_ms))
    }

    fn spell(&self, now_ms: u64) -> f64 {
        self.spell / (now_ms.saturating_sub(self.spell_at_ms) as f64 / SPELL_HALF_LIFE_MS).exp2()
    }

    fn doubts(&self, now_ms: u64) -> u32 {
        let forgotten = now_ms.saturating_sub(self.doubted_at_ms) / DOUBT_LIFE_MS;
        u64::from(self.doubts).saturating_sub(forgotten) as u32
    }
}
