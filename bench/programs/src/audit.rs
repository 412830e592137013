//! What tasks have found out about their inputs, kept apart from the system under test.

use std::sync::atomic::{AtomicU64, Ordering};

/// Starts the line that a task prints on stderr when it is given a wrong input. It fails too, but
/// a rollback may discard that.
pub const WRONG_INPUT: &str = "WRONG INPUT";

/// Counts the inputs that tasks in this process have checked.
#[derive(Debug, Default)]
pub struct Audit {
    checked: AtomicU64,
    wrong: AtomicU64,
}

impl Audit {
    /// How many inputs had a stamp to check.
    pub fn checked(&self) -> u64 {
        self.checked.load(Ordering::Relaxed)
    }

    /// How many tasks were given a wrong one.
    pub fn wrong(&self) -> u64 {
        self.wrong.load(Ordering::Relaxed)
    }

    pub(crate) fn count(&self, checked: u64, is_wrong: bool) {
        self.checked.fetch_add(checked, Ordering::Relaxed);
        self.wrong.fetch_add(is_wrong.into(), Ordering::Relaxed);
    }
}
