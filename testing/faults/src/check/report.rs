//! The verdict, and counts of what happened.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use stencil_checker::{Fact, History, JobFact, Verdict};
use stencil_client::protocol::status::EventKind;

/// What an audit found.
#[derive(Default)]
pub struct Report {
    /// The checker's.
    pub verdict: Verdict,
    /// How often things happened, which shows what the audit reached.
    pub counts: BTreeMap<String, u64>,
}

impl Report {
    pub(super) fn judge(&mut self, history: &History) {
        let Verdict { violations, checked } = stencil_checker::check(history);
        self.verdict.violations.extend(violations);
        for (promise, count) in checked {
            *self.verdict.checked.entry(promise).or_default() += count;
        }
    }

    pub(super) fn count(&mut self, what: &str, times: u64) {
        *self.counts.entry(what.to_owned()).or_default() += times;
    }

    pub(super) fn count_all(&mut self, history: &History) {
        let (mut counted, mut recovering) = (BTreeSet::new(), BTreeSet::new());
        for (_, fact) in &history.facts {
            match fact {
                Fact::Job(job, JobFact::Event { event, .. })
                    if counted.insert((job, event.index)) =>
                {
                    self.count(&format!("events: {}", first_word(&event.kind)), 1);
                    self.count_event(job, &event.kind);
                    match event.kind {
                        EventKind::Resumed { .. } if !recovering.insert(job) => {
                            self.count("recoveries before the last one had caught up", 1);
                        }
                        EventKind::Committed => _ = recovering.remove(job),
                        _ => {}
                    }
                }
                _ => self.count_fact(fact),
            }
        }
    }

    fn count_event(&mut self, job: &str, event: &EventKind) {
        let kind = job.split('-').next().unwrap_or_default();
        let what = match event {
            EventKind::Patched { reason, .. } => {
                let causes = ["a user asked", "balancing", "the driver changed"];
                let cause = causes.into_iter().find(|cause| reason.starts_with(cause));
                format!("patched, {}", cause.unwrap_or("workers came or went"))
            }
            EventKind::Resumed { .. } => "recovered".into(),
            EventKind::CheckpointSaved { left_out, .. } if !left_out.is_empty() => {
                "saved, but for dead fields".into()
            }
            EventKind::CheckpointSaved { .. } => "saved".into(),
            EventKind::Finished => "finished".into(),
            _ => return,
        };
        self.count(&format!("{kind} jobs: {what}"), 1);
    }

    pub(super) fn count_fact(&mut self, fact: &Fact) {
        let what = match fact {
            Fact::Fault(words) => format!("faults: {}", words.split(' ').next().unwrap_or("")),
            Fact::Answered(_, answer) => format!("requests: {answer:?}"),
            Fact::Job(_, JobFact::Reference(_)) => "jobs".into(),
            Fact::Job(_, JobFact::Value(..) | JobFact::Data(..)) => "answers".into(),
            Fact::Job(_, JobFact::Rounds(rounds)) => return self.count("solver rounds", *rounds),
            Fact::Job(_, JobFact::Ran(..)) => "first tasks after a rollback".into(),
            _ => return,
        };
        self.count(&what, 1);
    }
}

fn first_word(kind: &EventKind) -> String {
    format!("{kind:?}").split(' ').next().unwrap_or_default().to_owned()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>9}  {what}"))?;
        self.verdict.fmt(f)
    }
}
