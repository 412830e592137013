//! Whether a thread that waits should stay awake (`journal/mpi-ranks.md`).

use std::time::Duration;

use super::bell::now;

/// A yield that takes this long has given a time slice to a busy program.
const SLICE: Duration = Duration::from_micros(500);
/// For so many times as long as that slice, the thread then sleeps instead.
const PENALTY: u32 = 20;
const PENALTY_MAX: Duration = Duration::from_millis(500);

/// A thread that yields goes on sooner than one that sleeps, but only while nothing else is busy on
/// its CPU. Otherwise it waits for a whole time slice, whereas one that is woken goes first.
#[derive(Default)]
pub struct Patience {
    sleeps_until: Duration,
}

impl Patience {
    /// Offers the CPU to others, or returns false if the caller should sleep instead.
    pub fn try_yield(&mut self) -> bool {
        let began = now();
        // A rank may have come from a machine with another clock.
        if (began..began + PENALTY_MAX).contains(&self.sleeps_until) {
            return false;
        }
        std::thread::yield_now();
        let ended = now();
        if ended > began + SLICE {
            self.sleeps_until = ended + PENALTY_MAX.min((ended - began) * PENALTY);
        }
        true
    }
}
