//! One module for each promise.

mod checkpoints;
mod costs;
mod liveness;
mod order;
mod requests;
mod results;

use std::collections::BTreeMap;

use crate::{Fact, History, JobFact, Verdict};

/// Holds a history against every promise.
pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    let mut jobs = BTreeMap::<&str, Vec<&JobFact>>::new();
    for (_, fact) in &history.facts {
        if let Fact::Job(name, fact) = fact {
            jobs.entry(name).or_default().push(fact);
        }
    }
    for (job, facts) in jobs {
        results::check(job, &facts, &mut verdict);
        checkpoints::check(job, &facts, &mut verdict);
        order::check(job, &facts, &mut verdict);
    }
    requests::check(history, &mut verdict);
    liveness::check(history, &mut verdict);
    costs::check(history, &mut verdict);
    verdict
}
