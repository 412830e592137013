//! Measures what partitions cost, and decides which to move.
//!
//! The [`Balancer`] is the leader's own, does no I/O, and is deterministic. It has three parts.
//!
//! - `measure` compares the ranks over the same iterations, using only the reports that they send
//!   anyway. When the job loses time, it *surveys* what each partition costs in each stage, and
//!   separates that from the speed of its machine and from the CPU time that others took.
//! - `search` predicts the time of an iteration under any placement, and improves three starting
//!   points: the present placement, a compact one and a scattered one.
//! - `policy` moves partitions only if that saves more time than the move takes. It then checks the
//!   result against the clock, and makes no further move until the last one has paid for itself.
//!
//! Every tuning constant is in [`Config`]. `journal/measured-balancer.md` has the evidence for them.

mod config;
mod measure;
mod policy;
mod search;

pub use config::Config;
pub use policy::{Advice, Balancer, Situation, Width};

/// The value that this share of `values` lie below.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = (values.len().checked_sub(1)? as f64 * share).round() as usize;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// The mean of `values`, or zero if there are none.
fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, n), x| (sum + x, n + 1.0));
    if count > 0.0 { sum / count } else { 0.0 }
}
