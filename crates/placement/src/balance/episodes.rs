//! Notes how long each member has stood out, and how long that tends to last.

use std::collections::BTreeMap;

use crate::MemberId;

/// How long a machine must have been slow before it is relieved, until we know better.
/// We have seen spells of up to a minute, and following the tail of one is worse than either way.
const PATIENCE_FIRST_MS: u64 = 65_000;
const PATIENCE_MAX_MS: u64 = 180_000;
/// Patience is this many times the longest episode that has ended. So it also grows with
/// each machine that it took for lastingly slow, and relieved.
const PATIENCE_TIMES: u64 = 3;
/// A machine that is this many times slower costs too much to be waited for.
const SLOWING_GRAVE: f64 = 1.9;
/// An episode is over when this share of its excess is left.
const EXCESS_LEFT: f64 = 0.3;

#[derive(Default)]
pub(super) struct Episodes {
    open: BTreeMap<MemberId, Episode>,
    longest_passed_ms: u64,
}

struct Episode {
    since_ms: u64,
    /// A moving average of its load above the mean.
    excess: f64,
}

impl Episodes {
    /// Takes a window's loads. One that is above the mean by `excess_min` stands out.
    pub fn on_window(&mut self, now_ms: u64, loads: &BTreeMap<MemberId, f64>, excess_min: f64) {
        self.open.retain(|member, episode| {
            let Some(excess) = loads.get(member).map(|load| load - 1.0) else { return false };
            let goes_on = excess > EXCESS_LEFT * episode.excess.max(excess_min);
            if !goes_on {
                let length_ms = now_ms.saturating_sub(episode.since_ms);
                self.longest_passed_ms = self.longest_passed_ms.max(length_ms);
            }
            episode.excess += (excess - episode.excess) / 4.0;
            goes_on
        });
        for (&member, load) in loads.iter().filter(|(_, load)| **load > 1.0 + excess_min) {
            self.open.entry(member).or_insert(Episode { since_ms: now_ms, excess: load - 1.0 });
        }
    }

    /// How long the member that has stood out longest has done so.
    pub fn oldest_ms(&self, now_ms: u64) -> u64 {
        self.open.keys().map(|&member| self.age_ms(now_ms, member)).max().unwrap_or(0)
    }

    /// Whether `member`, which has become slower by this factor, should be waited for.
    pub fn may_pass(&self, now_ms: u64, member: MemberId, slowing: f64) -> bool {
        let patience_ms =
            (PATIENCE_TIMES * self.longest_passed_ms).clamp(PATIENCE_FIRST_MS, PATIENCE_MAX_MS);
        slowing < SLOWING_GRAVE && self.age_ms(now_ms, member) < patience_ms
    }

    fn age_ms(&self, now_ms: u64, member: MemberId) -> u64 {
        self.open.get(&member).map_or(0, |episode| now_ms.saturating_sub(episode.since_ms))
    }
}
