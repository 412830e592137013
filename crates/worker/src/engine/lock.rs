//! Takes locks that are held only briefly.

use parking_lot::{Mutex, MutexGuard};

/// A thread tries this many times before it sleeps. The locks are held for about a microsecond, and
/// a sleep costs fifty.
const SPINS: u32 = 1_000;

/// Repeats `attempt` until it succeeds, or gives up after some tens of microseconds.
pub fn spin<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    (0..SPINS).find_map(|_| {
        attempt().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    spin(|| mutex.try_lock()).unwrap_or_else(|| mutex.lock())
}
