//! Backs off from efforts that come to nothing.

const REST_FIRST_MS: u64 = 500;
const REST_MAX_MS: u64 = 600_000;
/// While a slow spell is being waited out, it may hide something else, or turn out to last.
const REST_WAITING_MAX_MS: u64 = 8_000;

/// A pause after efforts that came to nothing.
#[derive(Default)]
pub(super) struct Rest {
    length_ms: u64,
    until_ms: u64,
    /// The peak that could not be mended. A much higher one ends the pause.
    peak: f64,
}

impl Rest {
    pub fn extend(&mut self, now_ms: u64, peak: f64, is_waiting: bool) {
        let longest_ms = if is_waiting { REST_WAITING_MAX_MS } else { REST_MAX_MS };
        let length_ms = (self.length_ms * 2).clamp(REST_FIRST_MS, longest_ms);
        let peak = if now_ms < self.until_ms { peak.max(self.peak) } else { peak };
        *self = Self { length_ms, until_ms: now_ms + length_ms, peak };
    }

    pub fn is_over(&self, now_ms: u64, peak: f64) -> bool {
        now_ms >= self.until_ms || peak > self.peak + 0.05 + (self.peak - 1.0) / 2.0
    }
}
