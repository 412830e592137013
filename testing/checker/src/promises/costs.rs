//! Promises 5 and 6, as far as counts of messages and bytes show them. Time is for the benchmarks.

use crate::{Fact, History, Promise, Verdict};

/// How much a unit cost may grow with the job: larger numbers take more bytes to encode.
const GROWTH_MAX: f64 = 1.5;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let is_cost = |fact: &&Fact| matches!(fact, Fact::Traffic(_) | Fact::Patch(_));
    let costs: Vec<&Fact> = history.facts.iter().map(|(_, fact)| fact).filter(is_cost).collect();
    for pair in costs.iter().flat_map(|small| costs.iter().map(move |large| (small, large))) {
        match pair {
            (Fact::Traffic(small), Fact::Traffic(large))
                if small.series == large.series
                    && small.tasks_per_iteration < large.tasks_per_iteration =>
            {
                let allowed = GROWTH_MAX * large.workers as f64 / small.workers as f64;
                let holds = large.messages_per_iteration <= allowed * small.messages_per_iteration
                    && large.bytes_per_iteration <= allowed * small.bytes_per_iteration;
                verdict.require(Promise::Traffic, holds, || {
                    format!("traffic grew faster than workers, from {small:?} to {large:?}")
                });
            }
            (Fact::Patch(small), Fact::Patch(large))
                if small.series == large.series && small.partitions < large.partitions =>
            {
                let allowed = GROWTH_MAX * large.changed as f64 / small.changed as f64;
                verdict.require(
                    Promise::Patches,
                    large.bytes as f64 <= allowed * small.bytes as f64,
                    || format!("a patch grew with the job, from {small:?} to {large:?}"),
                );
            }
            _ => {}
        }
    }
}
