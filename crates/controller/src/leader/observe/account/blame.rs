//! Traces one second's waiting to the machines that caused it.
//!
//! A machine that is waited for may only be waiting itself. So it passes the blame on to those that
//! it waits for, as far as it waits as much as the one that blames it, and keeps the rest. Blame thus
//! flows to whoever waits least. Around a slow link all wait alike, but the blame gathers there.

/// Blame that is still moving after so many hops stays where it is.
const HOPS: usize = 32;

/// One machine, among others that are named by their indices.
#[derive(Clone, Debug, Default)]
pub(super) struct Waiter {
    /// The share of its time in which it waited for anything but its own tasks.
    pub share: f64,
    /// The length of all those waits.
    pub total_us: f64,
    /// For whom it waited, and for how long. The rest was for the driver or the controllers.
    pub awaited: Vec<(usize, u64)>,
}

/// The core-microseconds of waiting that each caused.
pub(super) fn trace(waiters: &[Waiter]) -> Vec<f64> {
    let mut kept = vec![0.0; waiters.len()];
    let mut moving = Vec::from_iter(waiters.iter().map(|waiter| waiter.total_us));
    for hop in 1..=HOPS {
        let mut passed = vec![0.0; waiters.len()];
        for (waiter, blame) in waiters.iter().zip(moving).filter(|(_, blame)| *blame > 0.0) {
            for &(other, us) in &waiter.awaited {
                let blame = blame * us as f64 / waiter.total_us;
                let excused = blame * (waiters[other].share / waiter.share).min(1.0);
                passed[other] += excused;
                // Blame may swing between two sets of machines, so the last two hops count half each.
                kept[other] += blame - excused + if hop >= HOPS - 1 { excused / 2.0 } else { 0.0 };
            }
        }
        moving = passed;
    }
    kept
}
