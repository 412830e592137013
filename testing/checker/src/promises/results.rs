//! Promise 1: a fault may cost time, never a right answer.

use std::collections::BTreeSet;

use stencil_protocol::client::Outcome;
use stencil_protocol::status::{Event, EventKind};

use crate::{JobFact, Promise::Results, Verdict};

pub(super) fn check(job: &str, facts: &[&JobFact], verdict: &mut Verdict) {
    check_hangs(job, facts, verdict);
    let reference = facts.iter().find_map(|fact| match fact {
        JobFact::Reference(answers) => Some(answers),
        _ => None,
    });
    let Some(answers) = reference else {
        if facts.iter().any(|fact| matches!(fact, JobFact::Value(..) | JobFact::Data(..))) {
            verdict.require(Results, false, || format!("`{job}` has no reference run"));
        }
        return;
    };
    let cancelled = facts.iter().any(|fact| matches!(fact, JobFact::Cancelled));
    let mut given = BTreeSet::new();
    for fact in facts {
        match fact {
            JobFact::Value(id, got) => {
                let right = answers.values.get(id.index());
                verdict.require(Results, right == Some(got), || {
                    format!("value {id} of `{job}` is {got:?}; the reference has {right:?}")
                });
            }
            JobFact::Data(label, got) => {
                given.insert(label);
                verdict.require(Results, answers.data.get(label) == Some(got), || {
                    format!("the data `{label}` of `{job}` differs from the reference's")
                });
            }
            JobFact::Ended(outcome) => {
                let right = match outcome {
                    Outcome::Finished => !answers.fails,
                    Outcome::Failed(_) => answers.fails,
                    Outcome::Cancelled => cancelled,
                };
                verdict.require(Results, right, || format!("`{job}` ended as {outcome:?}"));
            }
            _ => {}
        }
    }
    if facts.iter().any(|fact| matches!(fact, JobFact::Ended(Outcome::Finished))) {
        for label in answers.data.keys() {
            let got = given.contains(label);
            verdict.require(Results, got, || format!("`{job}` finished without giving `{label}`"));
        }
    }
    // Whether it may wait is for promise 2 to say.
    let settled = facts.iter().any(|fact| matches!(fact, JobFact::Ended(_) | JobFact::Waiting(_)));
    verdict.require(Results, settled, || format!("`{job}` never ended, and did not say why"));
}

/// The rollback that ends a hang gives the right answer, and so would hide the bug behind it.
fn check_hangs(job: &str, facts: &[&JobFact], verdict: &mut Verdict) {
    let sabotaged = facts.iter().any(|fact| matches!(fact, JobFact::Sabotaged));
    for fact in facts {
        if let JobFact::Event { event: Event { kind: EventKind::Hung { reason }, .. }, .. } = fact {
            verdict.require(Results, sabotaged, || format!("`{job}` hung: {reason}"));
        }
    }
}
