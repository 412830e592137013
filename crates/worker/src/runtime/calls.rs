//! Tells idle cores, without the engine's lock, which of them should come for a task.
//!
//! A task is left for the core that last ran its partition, if that core is idle and awake. Only that
//! core is called, so the others neither crowd the lock nor take the partition from its cache.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crate::Engine;

/// These are hints: a core that comes for nothing loses only a turn at the lock.
#[derive(Default)]
pub struct Calls {
    /// How many ready tasks any core may take, less those that cores are on their way to.
    for_anyone: AtomicUsize,
    /// A bit for each core that a task is left for. Beyond 64 cores, several share a bit.
    called: AtomicU64,
}

impl Calls {
    /// Shows the engine's ready tasks to the cores that are spinning.
    pub fn publish(&self, engine: &Engine, is_spinning: &[bool]) {
        let (mut for_anyone, mut called) = (0, 0);
        if is_spinning.contains(&true) {
            for_anyone = engine.ready();
            for home in engine.homes().take(is_spinning.len()).filter(|&home| is_spinning[home]) {
                (for_anyone, called) = (for_anyone - 1, called | bit(home));
            }
        }
        if (self.for_anyone.load(Relaxed), self.called.load(Relaxed)) != (for_anyone, called) {
            self.for_anyone.store(for_anyone, Relaxed);
            self.called.store(called, Relaxed);
        }
    }

    /// Whether `core` should come: it is called, or has claimed one of the tasks for anyone.
    pub fn answer(&self, core: usize) -> bool {
        self.called.load(Relaxed) & bit(core) != 0
            || self.for_anyone.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    /// Whether a task is left for some core.
    pub fn is_any_called(&self) -> bool {
        self.called.load(Relaxed) != 0
    }
}

fn bit(core: usize) -> u64 {
    1 << (core % 64)
}
