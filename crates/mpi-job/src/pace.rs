//! Chooses how much logical time an iteration has. Results never depend on it.

use std::time::Duration;

/// The budget of a job's first iteration.
pub const BUDGET_FIRST: u64 = 256;
/// Below this, the end of an iteration would keep ranks from computing at the same time.
const BUDGET_MIN: u64 = 64;
/// This bounds the iteration in which a program turns from quick sends to long computations.
const BUDGET_MAX: u64 = 1 << 18;
const GROWTH_MAX: f64 = 8.0;
/// A budget that is off by less than this factor is kept, since the balancer compares iterations.
const TOLERANCE: f64 = 2.0;

/// How long an iteration should take, unless checkpoints are wanted more often.
pub const ITERATION: Duration = Duration::from_secs(1);

/// The budget that follows one which `took` this long.
pub fn next_budget(budget: u64, took: Duration, wanted: Duration) -> u64 {
    let factor = wanted.div_duration_f64(took).min(GROWTH_MAX);
    if (1.0 / TOLERANCE..TOLERANCE).contains(&factor) {
        return budget;
    }
    ((budget as f64 * factor) as u64).clamp(BUDGET_MIN, BUDGET_MAX)
}
