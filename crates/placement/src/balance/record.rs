//! What the balancer has done, and how that turned out.

use std::collections::BTreeMap;

use stencil_model::PartitionId;

use super::Reading;
use super::trial::Verdict;
use crate::{MemberId, Placement, Rearrangement};

/// The smallest share of the run time that is worth a patch.
const GAIN_MIN: f64 = 0.01;
/// Each doubt adds this to the gain that the next patch must promise,
const GAIN_PER_DOUBT: f64 = 0.01;
/// and doubles how long the load must have been uneven, from this.
const PERSISTENCE_MS: u64 = 250;
const DOUBTS_MAX: u32 = 6;
/// One doubt is forgotten in this time.
const DOUBT_LIFE_MS: u64 = 120_000;
/// Short, since a slow spell that came and went with the patch looks just like harm.
const BAR_FIRST_MS: u64 = 20_000;
const BAR_GROWTH: u64 = 4;
const BAR_MAX_MS: u64 = 3_600_000;
/// When the busiest member idles more than this, the job is partly waiting for something else,
const IDLE_USUAL: f64 = 0.08;
/// and a patch must promise this share of the rest as well.
const IDLE_WEIGHT: f64 = 0.7;
/// A patch must also promise this share of what machines have lately lost in spells, since the
/// imbalance may be one more of them.
const SPELL_WEIGHT: f64 = 0.3;
const SPELL_HALF_LIFE_MS: f64 = 60e3;

#[derive(Default)]
pub(super) struct Record {
    pub patched_at_ms: Option<u64>,
    /// Rises with each patch that lets us down, and falls with each that does not.
    doubts: u32,
    doubted_at_ms: u64,
    bar_ms: u64,
    barred_until_ms: u64,
    /// The share of its speed that a machine lost in the worst recent spell.
    spell: f64,
    spell_at_ms: u64,
    /// Where each partition that we have moved was at first.
    origins: BTreeMap<PartitionId, MemberId>,
}

impl Record {
    /// Notes `plan`, which is about to be applied to `placement`.
    pub fn on_patch(&mut self, now_ms: u64, plan: &Rearrangement, placement: &Placement) {
        self.origins.retain(|&partition, _| placement.owner(partition).is_some());
        for step in &plan.moves {
            let Some(from) = placement.owner(step.partition) else { continue };
            if *self.origins.entry(step.partition).or_insert(from) == step.to {
                self.origins.remove(&step.partition);
            }
        }
        self.patched_at_ms = Some(now_ms);
    }

    pub fn on_verdict(&mut self, now_ms: u64, verdict: Verdict) {
        let doubts = self.doubts(now_ms);
        self.doubts = match verdict {
            Verdict::Helped => doubts.saturating_sub(1),
            Verdict::LetDown => (doubts + 1).min(DOUBTS_MAX),
            Verdict::Harmed => DOUBTS_MAX,
        };
        self.doubted_at_ms = now_ms;
    }

    /// Bars patches for a while, since one had to be undone. Each time it is for longer.
    pub fn bar(&mut self, now_ms: u64) {
        self.bar_ms = (self.bar_ms * BAR_GROWTH).clamp(BAR_FIRST_MS, BAR_MAX_MS);
        self.barred_until_ms = now_ms + self.bar_ms;
    }

    /// Lifts the bar, since undoing the patch did not help: something else had slowed the job.
    pub fn pardon(&mut self) {
        (self.barred_until_ms, self.bar_ms) = (0, self.bar_ms / BAR_GROWTH);
        self.doubts = self.doubts.min(DOUBTS_MAX / 2);
    }

    /// Whether a load that has been uneven for this long may be acted on.
    pub fn allows(&self, now_ms: u64, uneven_ms: u64) -> bool {
        now_ms >= self.barred_until_ms
            && uneven_ms + PERSISTENCE_MS >= PERSISTENCE_MS << self.doubts(now_ms)
    }

    pub fn on_spell(&mut self, now_ms: u64, lost: f64) {
        (self.spell, self.spell_at_ms) = (lost.max(self.spell(now_ms)), now_ms);
    }

    pub fn origin(&self, partition: PartitionId) -> Option<MemberId> {
        self.origins.get(&partition).copied()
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
