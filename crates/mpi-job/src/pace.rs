//! Chooses how much logical time an iteration has. Results never depend on it.

use std::time::Duration;

/// The budget of a job's first iteration. Each send may follow a long computation.
pub const BUDGET_FIRST: u64 = 1;
/// Below this, the end of an iteration may keep ranks from computing at the same time. So a budget is
/// smaller only if the ranks would otherwise run for longer than [`ITERATION`].
const BUDGET_SMALL: u64 = 64;
/// This bounds the iteration in which a program turns from quick sends to long computations.
const BUDGET_MAX: u64 = 1 << 18;
const GROWTH_MAX: f64 = 8.0;
/// A budget that is off by less than this factor is kept, since the balancer compares iterations.
const TOLERANCE: f64 = 2.0;

/// How long an iteration should take, unless checkpoints are wanted more often.
pub const ITERATION: Duration = Duration::from_secs(1);

/// The budget that follows one whose iteration `took` this long, of which the ranks `ran` that long.
pub fn next_budget(budget: u64, took: Duration, ran: Duration, wanted: Duration) -> u64 {
    let least = scaled(budget, ran, ITERATION).clamp(1, BUDGET_SMALL);
    scaled(budget, took, wanted).clamp(least, BUDGET_MAX)
}

fn scaled(budget: u64, took: Duration, wanted: Duration) -> u64 {
    let factor = wanted.div_duration_f64(took).min(GROWTH_MAX);
    if (1.0 / TOLERANCE..TOLERANCE).contains(&factor) {
        return budget;
    }
    (budget as f64 * factor) as u64
}
