//! How long an idle core stays awake (`journal/small-tasks.md`).
//!
//! Sleeping is dear: the core wakes tens of microseconds late, and whoever wakes it pays too. Staying
//! awake is free only while no other thread wants the CPU, so that is what the length adapts to.

use std::time::{Duration, Instant};

const LENGTH_MAX: Duration = Duration::from_millis(4);
const LENGTH_STEP: Duration = Duration::from_micros(20);
/// How often the CPU is offered to others.
const OFFER_INTERVAL: Duration = Duration::from_micros(20);
/// An offer that takes this long was taken.
const OFFER_TAKEN: Duration = Duration::from_micros(10);

/// One core's waits.
pub struct Vigil {
    pub is_keen: bool,
    length: Duration,
    began: Instant,
    offered: Instant,
}

impl Vigil {
    pub fn new() -> Self {
        Self { is_keen: false, length: LENGTH_STEP, began: Instant::now(), offered: Instant::now() }
    }

    pub fn begin(&mut self, now: Instant) {
        (self.began, self.offered) = (now, now);
    }

    /// Whether the core should stay awake a little longer.
    pub fn goes_on(&mut self, now: Instant) -> bool {
        if self.is_keen {
            if now - self.offered >= OFFER_INTERVAL {
                std::thread::yield_now();
                self.offered = Instant::now();
            }
            return now - self.began < Duration::from_millis(20);
        }
        if crate::knobs::knob(3) == 1 {
            return false;
        }
        if now - self.began >= self.length {
            self.length = (self.length * 5 / 4 + LENGTH_STEP).min(LENGTH_MAX);
            return false;
        }
        if now - self.offered >= OFFER_INTERVAL {
            std::thread::yield_now();
            self.offered = Instant::now();
            if self.offered - now >= OFFER_TAKEN {
                self.length /= 4;
                return false;
            }
        }
        true
    }
}
