//! Switches for comparing policies. `TRIAL=0,1,8` takes these sets of switches in turn, by the wall clock.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static SWITCHES: AtomicU32 = AtomicU32::new(0);
const TURN_MS: u128 = 1000;

pub const NO_BACKLOG: u32 = 1;
pub const IDLE_FLUSHES: u32 = 2;
pub const NO_BATCH: u32 = 4;
pub const ALWAYS_AWAKE: u32 = 8;
pub const NEVER_ALERT: u32 = 16;
pub const LONG_BATCH: u32 = 32;
pub const TIGHT_AT_ONCE: u32 = 64;
pub const NEVER_RELAXED: u32 = 128;
pub const LONG_HOLD: u32 = 256;
pub const LONG_LOCK_SPIN: u32 = 512;

pub fn is_on(switch: u32) -> bool {
    SWITCHES.load(Relaxed) & switch != 0
}

pub fn update() {
    let Ok(list) = std::env::var("TRIAL") else { return };
    let sets: Vec<u32> = list.split([',', '/']).filter_map(|set| set.parse().ok()).collect();
    let turn = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() / TURN_MS;
    let set = sets[turn as usize % sets.len()];
    if SWITCHES.load(Relaxed) != set {
        SWITCHES.store(set, Relaxed);
        stencil_net::NO_TURNS.store(set & 1024 != 0, Relaxed);
    }
}
